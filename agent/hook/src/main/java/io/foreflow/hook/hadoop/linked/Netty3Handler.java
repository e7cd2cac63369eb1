package io.foreflow.hook.hadoop.linked;

import io.foreflow.hook.gate.Gate;
import io.foreflow.hook.hadoop.OpenBlocks;
import io.foreflow.hook.hadoop.Replies;
import io.foreflow.hook.protocol.Events;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayDeque;
import org.jboss.netty.buffer.ChannelBuffer;
import org.jboss.netty.buffer.ChannelBuffers;
import org.jboss.netty.channel.ChannelFuture;
import org.jboss.netty.channel.ChannelHandlerContext;
import org.jboss.netty.channel.ChannelStateEvent;
import org.jboss.netty.channel.Channels;
import org.jboss.netty.channel.FileRegion;
import org.jboss.netty.channel.MessageEvent;
import org.jboss.netty.channel.SimpleChannelHandler;
import org.jboss.netty.channel.WriteCompletionEvent;
import org.jboss.netty.handler.codec.http.HttpHeaders;
import org.jboss.netty.handler.codec.http.HttpRequest;
import org.jboss.netty.handler.codec.http.HttpResponse;
import org.jboss.netty.handler.codec.http.HttpResponseStatus;
import org.jboss.netty.handler.stream.ChunkedFile;
import org.jspecify.annotations.Nullable;

/** Tells {@link Replies} of one connection's messages, in Hadoop up to 3.3. */
final class Netty3Handler extends SimpleChannelHandler {
    private final Replies replies;
    private final ArrayDeque<Gate.Answer> unfinished = new ArrayDeque<>(2);
    /** Of the oldest of those. Under TLS, Netty 3 reports only the socket's progress, and not a write's. */
    private long sentBytes;

    Netty3Handler(Replies replies) {
        this.replies = replies;
    }

    @Override
    public void messageReceived(ChannelHandlerContext context, MessageEvent event) {
        if (event.getMessage() instanceof HttpRequest) {
            sentBytes = 0;
            HttpRequest request = (HttpRequest) event.getMessage();
            replies.requested(request.getUri(), HttpHeaders.getHeader(request, "User-Agent"));
        }
        context.sendUpstream(event);
    }

    @Override
    public void writeRequested(ChannelHandlerContext context, MessageEvent event) {
        Object message = event.getMessage();
        if (replies.expectsMaps() && message instanceof ChannelBuffer) {
            replies.written(new Header(context, event));
        } else if (replies.expectsMaps() && message instanceof FileRegion) {
            replies.written(new Body(context, event, ((FileRegion) message).getCount()));
        } else if (replies.expectsMaps() && message instanceof ChunkedFile) {
            ChunkedFile file = (ChunkedFile) message;
            replies.written(new Body(context, event, file.getEndOffset() - file.getStartOffset()));
        } else if (message instanceof HttpResponse
                && HttpResponseStatus.OK.equals(((HttpResponse) message).getStatus())) {
            replies.accepted();
            context.sendDownstream(event);
        } else {
            replies.writtenBesideMaps(new Header(context, event));
        }
    }

    @Override
    public void writeComplete(ChannelHandlerContext context, WriteCompletionEvent event) {
        sentBytes += event.getWrittenAmount();
        if (!unfinished.isEmpty() && event.getWrittenAmount() > 0) {
            unfinished.element().progressed(sentBytes);
        }
        context.sendUpstream(event);
    }

    @Override
    public void closeRequested(ChannelHandlerContext context, ChannelStateEvent event) {
        replies.gate().closing();
        context.sendDownstream(event);
    }

    @Override
    public void channelClosed(ChannelHandlerContext context, ChannelStateEvent event) {
        replies.closed();
        context.sendUpstream(event);
    }

    private static final class Header implements Replies.Header {
        private final ChannelHandlerContext context;
        private final MessageEvent write;

        Header(ChannelHandlerContext context, MessageEvent write) {
            this.context = context;
            this.write = write;
        }

        @Override
        public void send() {
            context.sendDownstream(write);
        }

        @Override
        public void discard() {
            write.getFuture().setFailure(new ClosedChannelException());
        }
    }

    private static final class Rest implements FileRegion {
        private final FileRegion whole;
        private final int skippedBytes;

        Rest(FileRegion whole, int skippedBytes) {
            this.whole = whole;
            this.skippedBytes = skippedBytes;
        }

        @Override
        public long getPosition() {
            return whole.getPosition() + skippedBytes;
        }

        @Override
        public long getCount() {
            return whole.getCount() - skippedBytes;
        }

        @Override
        public long transferTo(WritableByteChannel socket, long position) throws IOException {
            return whole.transferTo(socket, skippedBytes + position);
        }

        @Override
        public void releaseExternalResources() {
            whole.releaseExternalResources();
        }
    }

    private final class Body implements Replies.Body {
        private final ChannelHandlerContext context;
        private final MessageEvent write;
        private final long sizeBytes;
        private int earlyBytes;

        Body(ChannelHandlerContext context, MessageEvent write, long sizeBytes) {
            this.context = context;
            this.write = write;
            this.sizeBytes = sizeBytes;
        }

        @Override
        public String path() {
            return OpenBlocks.pathOf(write.getMessage());
        }

        @Override
        public long sizeBytes() {
            return sizeBytes;
        }

        @Override
        public void readStart(ByteBuffer into) throws IOException {
            Object file = write.getMessage();
            long start = file instanceof FileRegion
                    ? ((FileRegion) file).getPosition()
                    : ((ChunkedFile) file).getStartOffset();
            OpenBlocks.fileOf(file).read(into, start);
        }

        @Override
        public void sendEarly(byte next) {
            ChannelBuffer early = ChannelBuffers.wrappedBuffer(new byte[] {next});
            if (write.getMessage() instanceof FileRegion) {
                earlyBytes++;
            } else {
                OpenBlocks.skipOneByte(write.getMessage());
            }
            Channels.write(context, Channels.future(write.getChannel()), early);
        }

        @Override
        public void send(Gate.@Nullable Answer answer) {
            Object rest = earlyBytes == 0 ? write.getMessage() : new Rest((FileRegion) write.getMessage(), earlyBytes);
            if (answer == null) {
                Channels.write(context, write.getFuture(), rest);
                return;
            }
            // The gate must hear first, since on hearing the server sends the next map, or closes the connection.
            ChannelFuture own = Channels.future(write.getChannel());
            own.addListener(written -> {
                unfinished.remove(answer);
                sentBytes -= sizeBytes;
                if (written.isSuccess()) {
                    answer.finished(sizeBytes);
                    write.getFuture().setSuccess();
                } else {
                    answer.finished(Events.FAILED);
                    write.getFuture().setFailure(written.getCause());
                }
            });
            unfinished.add(answer);
            Channels.write(context, own, rest);
        }

        /** The server's own listener closes a region's file. */
        @Override
        public void discard() throws Exception {
            write.getFuture().setFailure(new ClosedChannelException());
            if (write.getMessage() instanceof ChunkedFile) {
                ((ChunkedFile) write.getMessage()).close();
            }
        }
    }
}
