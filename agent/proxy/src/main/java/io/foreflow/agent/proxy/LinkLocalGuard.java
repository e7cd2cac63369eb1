package io.foreflow.agent.proxy;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;

/**
 * Fails a connection to a link-local address before any packet leaves. Clouds hand out credentials there, and their
 * firewalls tell users apart, as a proxy does not. It sees the address that a name resolved to, however that was spelt.
 */
@ChannelHandler.Sharable
final class LinkLocalGuard extends ChannelOutboundHandlerAdapter {
    static final LinkLocalGuard INSTANCE = new LinkLocalGuard();

    /** Why the connection failed. */
    static final class Forbidden extends IOException {
        private static final long serialVersionUID = 1;
    }

    private LinkLocalGuard() {}

    @Override
    public void connect(
            ChannelHandlerContext context, SocketAddress server, SocketAddress source, ChannelPromise connected) {
        if (((InetSocketAddress) server).getAddress().isLinkLocalAddress()) {
            connected.setFailure(new Forbidden());
        } else {
            context.pipeline().remove(this);
            context.connect(server, source, connected);
        }
    }
}
