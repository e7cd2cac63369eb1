package io.foreflow.controller.raft.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;

/**
 * Counts a connection's bytes, as they are without TLS, so that one end can tell whether the other gets what it writes.
 * It counts bytes and not messages, because a large entry may take long on a sound link. Its channel's loop owns it.
 */
final class ByteCounts extends ChannelDuplexHandler {
    private long readBytes;
    private long writtenBytes;
    private long confirmedBytes;
    private boolean waiting;
    private long waitingSinceNanos;

    long readBytes() {
        return readBytes;
    }

    /** Takes the other end's {@link #readBytes}, and returns for how long that has stood still with bytes on their way. */
    long stuckNanos(long arrivedBytes, long nowNanos) {
        if (!waiting || arrivedBytes != confirmedBytes) {
            waitingSinceNanos = nowNanos;
        }
        confirmedBytes = arrivedBytes;
        waiting = arrivedBytes < writtenBytes;
        return nowNanos - waitingSinceNanos;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        readBytes += ((ByteBuf) message).readableBytes();
        context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        writtenBytes += ((ByteBuf) message).readableBytes();
        context.write(message, promise);
    }
}
