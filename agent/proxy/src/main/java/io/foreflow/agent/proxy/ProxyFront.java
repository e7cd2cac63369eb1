package io.foreflow.agent.proxy;

import io.foreflow.common.net.Network;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.unix.FileDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Stands before a gateway's HTTP proxy, in a process that outlives it. It makes a fetch again if the proxy goes away
 * before the reply begins. Without this, an agent's death fails all the held requests of its host's reducers at once,
 * and Hadoop gives such a reducer up. What is not a fetch never reaches the agent.
 */
public final class ProxyFront implements AutoCloseable, HttpProxy.Fetches {
    /** The agent is on this machine. Linux would grow the buffer to tens of megabytes for each slow reducer. */
    private static final int RECEIVE_BUFFER_BYTES = 1 << 20;

    private final EventLoop loop = Network.nativeLoop("front");
    private final Sockets sockets;
    private final Bootstrap connector;
    private final Outages outages;
    private final Channel listener;
    private volatile GatewayConfig.Proxy settings;

    /** Takes over the listening socket. After trying for {@code patience}, it lets the client see the failure. */
    public ProxyFront(GatewayConfig config, FileDescriptor socket, Duration patience) {
        settings = config.proxy().orElseThrow();
        outages = new Outages(patience);
        sockets = new Sockets(config, BytesInTransit.unlimited(), loop);
        connector = sockets.connector().clone();
        if (config.socketBuffer().isEmpty()) {
            connector.option(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES);
        }
        listener = sockets.listen(
                socket, channel -> HttpProxy.serve(channel, sockets.on(channel), sockets, settings.ports(), this));
    }

    /** Follows an agent that has started with other settings. */
    public void follow(GatewayConfig.Proxy proxy) {
        settings = proxy;
    }

    /** While it does not accept, the socket's new clients go to another process that does. Those that it has are carried on. */
    public void setAccepting(boolean accepting) {
        loop.submit(() -> listener.config().setAutoRead(accepting)).syncUninterruptibly();
    }

    @Override
    public boolean goToProxy() {
        return true;
    }

    @Override
    public void carry(Duplex client, ProxyRequest first) {
        RetriedFetches.Way agent = RetriedFetches.Way.of(
                sockets,
                () -> connector.connect(
                        settings.listen().host(), settings.listen().port()));
        new Relay(client, new RetriedFetches(loop, "agent", List.of(agent), outages, Optional.empty())).start(() -> {});
    }

    @Override
    public void close() {
        Network.stop(loop);
    }
}
