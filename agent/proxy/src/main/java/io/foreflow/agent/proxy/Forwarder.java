package io.foreflow.agent.proxy;

import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.status.StatusServer;
import io.netty.channel.EventLoop;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** A gateway on its own: no parsing, no gate and no controller. */
public final class Forwarder implements AutoCloseable {
    private final EventLoop loop = Network.nativeLoop("forwarder");
    private final StatusServer status = new StatusServer();
    private final long incarnation = ThreadLocalRandom.current().nextLong(1L << 53);
    private final Network network;
    private final Gateway gateway;
    private volatile Supplier<Optional<String>> serviceProblem = Optional::empty;

    private record Status(String mode, int host, long incarnation, boolean linked, int connections, String problem) {}

    public Forwarder(GatewayConfig config, Topology topology, int host, Network network, Fabric.Factory fabrics) {
        this.network = network;
        this.gateway = new Gateway(config, topology, host, fabrics, loop, Gateway.Interceptor.NONE);
        gateway.bindTo(status.metrics());
        status.healthUnless(loop, this::problem)
                .json(
                        "/api/status",
                        loop,
                        () -> new Status(
                                "forwarding", host, incarnation, gateway.isLinked(), gateway.connections(), problem()));
    }

    /** It is asked on the loop. */
    public void unhealthyIf(Supplier<Optional<String>> problem) {
        serviceProblem = problem;
    }

    /** Why {@code /health} fails, or empty. On the loop. */
    public String problem() {
        return gateway.isLinked() ? serviceProblem.get().orElse("") : "the agent is not linked to its leaf";
    }

    /** Blocks until every address is bound. */
    public void start(Optional<Address> statusAddress) {
        gateway.start();
        status.listen(statusAddress, network, Optional.empty());
    }

    public Gateway gateway() {
        return gateway;
    }

    public StatusServer status() {
        return status;
    }

    public EventLoop loop() {
        return loop;
    }

    @Override
    public void close() {
        status.close();
        gateway.close();
        Network.stop(loop);
    }
}
