package io.foreflow.hook.hadoop.linked;

import io.foreflow.hook.PrivateFields;
import io.foreflow.hook.gate.Gate;
import io.foreflow.hook.hadoop.OpenBlocks;
import io.foreflow.hook.hadoop.Replies;
import io.foreflow.hook.netty.linked.Progress;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.FileRegion;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.stream.ChunkedFile;
import io.netty.handler.stream.ChunkedInput;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import org.jspecify.annotations.Nullable;

/** Tells {@link Replies} of one connection's messages, in Hadoop 3.4 and later. */
final class Netty4Handler extends ChannelDuplexHandler {
    private final Replies replies;

    Netty4Handler(Replies replies) {
        this.replies = replies;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpRequest) {
            HttpRequest request = (HttpRequest) message;
            replies.requested(request.uri(), request.headers().get("User-Agent"));
        }
        context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (replies.expectsMaps() && message instanceof ByteBuf) {
            replies.written(new Header(context, message, promise));
        } else if (replies.expectsMaps() && message instanceof FileRegion) {
            replies.written(new Body(context, message, ((FileRegion) message).count(), promise));
        } else if (replies.expectsMaps() && message instanceof ChunkedInput) {
            replies.written(new Body(context, message, ((ChunkedInput<?>) message).length(), promise));
        } else if (message instanceof HttpResponse && HttpResponseStatus.OK.equals(((HttpResponse) message).status())) {
            replies.accepted();
            context.write(message, promise);
        } else {
            replies.writtenBesideMaps(new Header(context, message, promise));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        replies.closed();
        context.fireChannelInactive();
    }

    private static final class Header implements Replies.Header {
        private final ChannelHandlerContext context;
        private final Object message;
        private final ChannelPromise promise;

        Header(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            this.context = context;
            this.message = message;
            this.promise = promise;
        }

        @Override
        public void send() {
            context.write(message, promise);
            // A map's header leaves with its block.
            if (!(message instanceof ByteBuf)) {
                context.flush();
            }
        }

        @Override
        public void discard() {
            ReferenceCountUtil.release(message);
            promise.tryFailure(new ClosedChannelException());
        }
    }

    private static final class Body implements Replies.Body {
        private final ChannelHandlerContext context;
        private final Object file;
        private final long sizeBytes;
        private final ChannelPromise promise;

        Body(ChannelHandlerContext context, Object file, long sizeBytes, ChannelPromise promise) {
            this.context = context;
            this.file = file;
            this.sizeBytes = sizeBytes;
            this.promise = promise;
        }

        @Override
        public String path() {
            return OpenBlocks.pathOf(file);
        }

        @Override
        public long sizeBytes() {
            return sizeBytes;
        }

        @Override
        public void readStart(ByteBuffer into) throws IOException {
            long start =
                    file instanceof FileRegion ? ((FileRegion) file).position() : ((ChunkedFile) file).startOffset();
            OpenBlocks.fileOf(file).read(into, start);
        }

        @Override
        public void sendEarly(byte next) {
            ByteBuf early = Unpooled.wrappedBuffer(new byte[] {next});
            if (file instanceof FileRegion) {
                PrivateFields.write(file, "transferred", ((FileRegion) file).transferred() + 1);
            } else {
                OpenBlocks.skipOneByte(file);
            }
            context.writeAndFlush(early);
        }

        @Override
        public void send(Gate.@Nullable Answer answer) {
            context.writeAndFlush(
                    file, answer == null ? promise : Progress.follow(context, promise, answer, sizeBytes));
        }

        @Override
        public void discard() throws Exception {
            ReferenceCountUtil.release(file);
            promise.tryFailure(new ClosedChannelException());
            if (file instanceof ChunkedInput) {
                ((ChunkedInput<?>) file).close();
            }
        }
    }
}
