package io.foreflow.tunnel;

import io.foreflow.core.net.CloseOnError;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A TCP socket that allows half-closure and has not begun to read. */
final class SocketDuplex extends ChannelInboundHandlerAdapter implements Duplex {
    /** More is written at once, while it is still in the processor's cache. */
    private static final int BATCH_MAX_BYTES = 128 * 1024;

    private final SocketChannel channel;
    private final Consumer<ByteBuf> overhear;
    private final Deferred flush;

    private @Nullable Listener listener;
    private boolean inputEnded;
    private boolean outputEnded;
    private boolean closed;
    private boolean wasFull;
    private long unflushedBytes;

    private SocketDuplex(SocketChannel channel, Consumer<ByteBuf> overhear) {
        this.channel = channel;
        this.overhear = overhear;
        this.flush = new Deferred(channel.eventLoop(), this::flush);
    }

    static SocketDuplex on(Channel channel) {
        return on(channel, bytes -> {});
    }

    /** {@code overhear} sees everything that is read, before the listener does. */
    static SocketDuplex on(Channel channel, Consumer<ByteBuf> overhear) {
        SocketDuplex duplex = new SocketDuplex((SocketChannel) channel, overhear);
        channel.pipeline().addLast(duplex, CloseOnError.INSTANCE);
        return duplex;
    }

    @Override
    public void start(Listener listener) {
        this.listener = listener;
        if (closed) {
            listener.closed();
        }
        setReading(true);
    }

    @Override
    public void setReading(boolean reading) {
        if (!inputEnded && channel.config().isAutoRead() != reading) {
            channel.config().setAutoRead(reading);
        }
    }

    @Override
    public boolean isWritable() {
        return channel.isWritable();
    }

    @Override
    public void write(ByteBuf bytes) {
        if (!channel.isActive()) {
            bytes.release();
            return;
        }
        unflushedBytes += bytes.readableBytes();
        channel.write(bytes, channel.voidPromise());
        if (unflushedBytes >= BATCH_MAX_BYTES) {
            unflushedBytes = 0;
            channel.flush();
        }
        wasFull |= !channel.isWritable();
        flush.request();
    }

    @Override
    public void endOutput() {
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(written -> {
            outputEnded = true;
            if (inputEnded) {
                channel.close();
            } else {
                channel.shutdownOutput();
            }
        });
    }

    @Override
    public void abort() {
        listener = null;
        if (channel.isActive()) {
            // A reset and not a plain close, which would pass for the end of the data.
            channel.config().setSoLinger(0);
        }
        channel.close();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (listener == null) {
            bytes.release();
        } else {
            overhear.accept(bytes);
            listener.received(bytes);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event == ChannelInputShutdownEvent.INSTANCE && listener != null && channel.isActive()) {
            inputEnded = true;
            listener.inputEnded();
            if (outputEnded) {
                channel.close();
            }
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        flush.request();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closed = true;
        if (listener != null) {
            listener.closed();
        }
    }

    private void flush() {
        unflushedBytes = 0;
        channel.flush();
        if (wasFull && channel.isWritable() && listener != null) {
            wasFull = false;
            listener.drained();
        }
    }
}
