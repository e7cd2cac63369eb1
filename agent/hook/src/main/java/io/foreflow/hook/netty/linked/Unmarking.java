package io.foreflow.hook.netty.linked;

import io.foreflow.hook.gate.Gate;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelOutputShutdownEvent;

/** Tells a gate that its socket is about to be closed. */
public final class Unmarking extends ChannelDuplexHandler {
    private final Gate gate;

    private Unmarking(Gate gate) {
        this.gate = gate;
    }

    public static void install(Channel channel, Gate gate) {
        channel.pipeline().addFirst("foreflow-unmarking", new Unmarking(gate));
    }

    /** After a failed write, Netty closes a socket without telling its handlers first. A marked one is only shut down. */
    static void noteMark(Channel channel, int dscp) {
        channel.config().setAutoClose(dscp == 0);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelOutputShutdownEvent) {
            close(context, context.newPromise());
        }
        context.fireUserEventTriggered(event);
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        gate.closing();
        context.close(promise);
    }
}
