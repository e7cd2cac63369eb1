package io.foreflow.hook.spark.linked;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.Collections;
import java.util.function.Consumer;
import org.apache.spark.network.buffer.FileSegmentManagedBuffer;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.protocol.AbstractResponseMessage;
import org.apache.spark.network.protocol.ChunkFetchSuccess;
import org.apache.spark.network.protocol.Message;
import org.apache.spark.network.protocol.StreamResponse;
import org.apache.spark.network.util.MapConfigProvider;
import org.apache.spark.network.util.TransportConf;

/**
 * Has Spark's encoder open an answer's file before any of the answer is sent, and catches the refusal that it makes if it cannot.
 * By default Spark sends the header first, and can then report a missing file only by closing the connection. This stands on the
 * socket's side of the encoder.
 */
final class Opening extends ChannelOutboundHandlerAdapter {
    private static final TransportConf AT_ONCE = new TransportConf(
            "shuffle", new MapConfigProvider(Collections.singletonMap("spark.shuffle.io.lazyFD", "false")));

    /** Whether the server itself opens files as it answers, which it always does under TLS. */
    final boolean isAtOnce;

    private boolean isWatching;
    private boolean wasRefused;

    Opening(TransportConf settings, Channel channel) {
        isAtOnce = !settings.lazyFileDescriptor() || channel.pipeline().get("chunkedWriter") != null;
    }

    /** Whether plain Spark would close the connection if it could not open this. */
    boolean isLazy(AbstractResponseMessage success) {
        return !isAtOnce && success.body() instanceof FileSegmentManagedBuffer;
    }

    /** Returns false if the file could not be opened. Nothing was written then, and the write's promise is untouched. */
    boolean tryWrite(AbstractResponseMessage success, Consumer<Object> encoder) {
        isWatching = true;
        wasRefused = false;
        try {
            encoder.accept(isLazy(success) ? openedAtOnce(success) : success);
        } finally {
            isWatching = false;
        }
        return !wasRefused;
    }

    private static Object openedAtOnce(AbstractResponseMessage success) {
        FileSegmentManagedBuffer lazy = (FileSegmentManagedBuffer) success.body();
        return withBody(success, new FileSegmentManagedBuffer(AT_ONCE, lazy.getFile(), lazy.getOffset(), lazy.size()));
    }

    static Object withBody(AbstractResponseMessage success, ManagedBuffer body) {
        return success instanceof StreamResponse
                ? new StreamResponse(((StreamResponse) success).streamId, body.size(), body)
                : new ChunkFetchSuccess(((ChunkFetchSuccess) success).streamChunkId, body);
    }

    @Override
    public void write(ChannelHandlerContext context, Object part, ChannelPromise promise) {
        boolean isFirstPart = isWatching;
        isWatching = false;
        if (isFirstPart && part instanceof ByteBuf && isRefusal((ByteBuf) part)) {
            wasRefused = true;
            ((ByteBuf) part).release();
        } else {
            context.write(part, promise);
        }
    }

    /** A frame begins with its length and its type. */
    private static boolean isRefusal(ByteBuf frame) {
        byte type = frame.getByte(frame.readerIndex() + Long.BYTES);
        return type == Message.Type.ChunkFetchFailure.id() || type == Message.Type.StreamFailure.id();
    }
}
