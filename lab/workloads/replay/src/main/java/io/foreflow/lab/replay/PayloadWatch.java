package io.foreflow.lab.replay;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import org.jspecify.annotations.Nullable;

/** Sees a block's bytes as they arrive on a connection. Spark's client shows only whole blocks. */
final class PayloadWatch extends ChannelInboundHandlerAdapter {
    /** The answer that opens a stream, and the header of its chunk. */
    private static final int PREAMBLE_BYTES = 34 + 21;

    private @Nullable Runnable onPayload;
    private long receivedBytes;

    /** Call before each request. */
    synchronized void watch(Runnable listener) {
        onPayload = listener;
        receivedBytes = 0;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof ByteBuf bytes) {
            count(bytes.readableBytes());
        }
        context.fireChannelRead(message);
    }

    private synchronized void count(int bytes) {
        receivedBytes += bytes;
        if (receivedBytes > PREAMBLE_BYTES && onPayload != null) {
            onPayload.run();
        }
    }
}
