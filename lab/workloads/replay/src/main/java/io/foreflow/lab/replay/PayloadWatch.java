package io.foreflow.lab.replay;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;

/** Notes when bytes arrive on a connection. Spark's client shows only whole blocks. The connection's thread owns it. */
final class PayloadWatch extends ChannelInboundHandlerAdapter {
    private record Arrival(int bytes, long nanos) {}

    /** Since the last block was complete. */
    private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof ByteBuf bytes) {
            arrivals.add(new Arrival(bytes.readableBytes(), System.nanoTime()));
        }
        context.fireChannelRead(message);
    }

    /** Blocks come one after another, so one that is now complete was the last bytes to arrive. */
    long longestWaitNanos(long sizeBytes, long askedNanos) {
        long longestNanos = 0;
        long laterNanos = System.nanoTime();
        for (long leftBytes = sizeBytes; leftBytes > 0 && !arrivals.isEmpty(); ) {
            Arrival arrival = arrivals.removeLast();
            longestNanos = Math.max(longestNanos, laterNanos - arrival.nanos);
            laterNanos = arrival.nanos;
            leftBytes -= arrival.bytes;
        }
        arrivals.clear();
        return Math.max(longestNanos, laterNanos - askedNanos);
    }
}
