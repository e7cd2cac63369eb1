package io.foreflow.cli;

import io.foreflow.common.history.History;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.plan.Guidance;
import io.foreflow.common.settings.Address;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.protocol.client.AgentClient;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** An agent's end of the protocol, in the test's JVM. It ignores its guidance. */
final class DeafAgent implements Guidance {
    final EventLoop loop;
    private final AgentClient link;

    DeafAgent(EventLoop loop, List<Address> controllers, Topology topology, int host) {
        ControllerAccess access = ControllerAccess.of(Network.PLAIN, controllers, topology)
                .from(topology.hosts().get(host), List.of());
        this.loop = loop;
        link = new AgentClient(loop, access, host, History.NONE, new SimpleMeterRegistry());
        link.start(this);
    }

    void say(Consumer<AgentClient> saying) {
        loop.execute(() -> saying.accept(link));
    }

    AgentClient.Status status() {
        return CompletableFuture.supplyAsync(link::status, loop).join();
    }

    @Override
    public void resumed(long nowNanos) {}

    @Override
    public void advised(Advice advice, long nowNanos) {}

    @Override
    public void assigned(Assignments assignments, long nowNanos) {}

    @Override
    public void restored(long nowNanos) {}

    @Override
    public void lapsed(long nowNanos) {}
}
