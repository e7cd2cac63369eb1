package io.foreflow.agent.server;

import io.foreflow.agent.proxy.Forwarder;
import io.foreflow.agent.proxy.ListeningSockets;
import io.foreflow.agent.tunnel.LeafLink;
import io.foreflow.common.net.Network;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;

/** Plain forwarding in place of an agent that cannot run. A drain ends it, and the agent is then tried again. */
public final class FallbackForwarder implements HostService {
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    private final AgentConfig config;
    private final Network network;
    private final Forwarder forwarder;
    private final Drain drain;

    public FallbackForwarder(HostSettings settings, Problems problems) {
        config = settings.agent();
        network = problems.tolerate("There are no certificates", () -> Network.of(config.tls()))
                .orElse(Network.PLAIN);
        forwarder =
                new Forwarder(config.gateway(), settings.topology(), config.host(), network, LeafLink.over(network));
        drain = Drain.of(forwarder.gateway(), Timers.of(forwarder.loop(), stopped::completeExceptionally), stopped);
    }

    @Override
    public void start(ListeningSockets ports, Problems problems) {
        forwarder.gateway().start(ports);
        StatusPort.open(forwarder.status(), config, network, loop(), drain, problems);
    }

    @Override
    public Drain drain() {
        return drain;
    }

    @Override
    public EventLoop loop() {
        return forwarder.loop();
    }

    @Override
    public CompletableFuture<Void> stopped() {
        return stopped;
    }
}
