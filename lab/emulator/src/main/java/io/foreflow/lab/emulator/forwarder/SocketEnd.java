package io.foreflow.lab.emulator.forwarder;

import io.foreflow.lab.emulator.tunnel.Deferred;
import io.foreflow.lab.emulator.tunnel.Duplex;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import org.jspecify.annotations.Nullable;

/** A TCP socket that allows half-closure and has not begun to read. */
final class SocketEnd extends ChannelInboundHandlerAdapter implements Duplex {
    private final SocketChannel channel;
    private final Deferred flush;
    private @Nullable Listener listener;
    private boolean inputEnded;
    private boolean outputEnded;

    SocketEnd(Channel channel) {
        this.channel = (SocketChannel) channel;
        this.flush = new Deferred(channel.eventLoop(), channel::flush);
        // Until the output has ended, a close must not pass for the end of the data, even if this process is killed.
        this.channel.config().setSoLinger(0);
        channel.pipeline().addLast(this);
    }

    @Override
    public void start(Listener listener) {
        this.listener = listener;
        setReading(true);
    }

    @Override
    public void setReading(boolean reading) {
        if (!inputEnded) {
            channel.config().setAutoRead(reading);
        }
    }

    @Override
    public boolean isWritable() {
        return channel.isWritable();
    }

    @Override
    public void write(ByteBuf bytes) {
        channel.write(bytes).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        flush.request();
    }

    @Override
    public void endOutput() {
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(written -> {
            outputEnded = true;
            if (written.isSuccess()) {
                channel.config().setSoLinger(-1);
                channel.shutdownOutput();
            }
            closeIfOver();
        });
    }

    @Override
    public void abort() {
        listener = null;
        channel.close();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (listener == null) {
            ((ByteBuf) bytes).release();
        } else {
            listener.received((ByteBuf) bytes);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event == ChannelInputShutdownEvent.INSTANCE && listener != null && channel.isActive()) {
            inputEnded = true;
            listener.inputEnded();
            closeIfOver();
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (listener != null && channel.isWritable()) {
            listener.drained();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (listener != null) {
            listener.closed();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
        channel.close();
    }

    private void closeIfOver() {
        if (inputEnded && outputEnded) {
            channel.close();
        }
    }
}
