package io.foreflow.lab.emulator.bench;

import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Size;
import io.foreflow.lab.emulator.switches.SwitchConfig;
import io.foreflow.lab.emulator.switches.SwitchConfig.Tier;
import io.foreflow.lab.emulator.switches.SwitchNode;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/** A whole fabric in this process, on real sockets, with a {@link TrafficHost} for each host. */
final class LinkRig implements AutoCloseable {
    /** Long enough for every spine's hellos to have told every leaf of every other. */
    private static final long SETTLE_MILLIS = 200;

    private final Topology topology;
    private final Path lab;
    private final EventLoopGroup loops = Network.eventLoops("hosts", 1);
    private final List<SwitchNode> spines = new ArrayList<>();
    private final List<SwitchNode> leaves = new ArrayList<>();
    private final List<TrafficHost> hosts = new ArrayList<>();

    LinkRig(Topology topology, int payloadBytes, Path lab) throws InterruptedException {
        this.topology = topology;
        this.lab = lab;
        for (int spine = 0; spine < topology.spines(); spine++) {
            spines.add(start(Tier.SPINE, spine, Address.loopback(0)));
        }
        for (int rack = 0; rack < topology.countRacks(); rack++) {
            leaves.add(start(Tier.LEAF, rack, Address.loopback(0)));
        }
        for (int host = 0; host < topology.hosts().size(); host++) {
            hosts.add(new TrafficHost(host, leaves.get(topology.rackOf(host)).address(), payloadBytes, loops));
        }
        awaitReady();
    }

    AtomicLong send(int source, int destination, int priority) {
        return hosts.get(source).send(destination, priority);
    }

    void restartSpine(int spine) throws InterruptedException {
        spines.get(spine).close();
        spines.set(spine, start(Tier.SPINE, spine, spines.get(spine).address()));
        awaitReady();
    }

    @Override
    public void close() {
        Network.stop(loops);
        leaves.forEach(SwitchNode::close);
        spines.forEach(SwitchNode::close);
    }

    private void awaitReady() throws InterruptedException {
        do {
            Thread.sleep(SETTLE_MILLIS);
        } while (!leaves.stream().allMatch(SwitchNode::isReady));
        Thread.sleep(SETTLE_MILLIS);
    }

    private SwitchNode start(Tier tier, int index, Address listen) {
        List<Address> uplinks =
                tier == Tier.LEAF ? spines.stream().map(SwitchNode::address).toList() : List.of();
        SwitchConfig config = new SwitchConfig(
                tier,
                index,
                Path.of(""),
                listen,
                uplinks,
                List.of(),
                Duration.ZERO,
                Size.parse("256MB"),
                Optional.of(lab),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
        return SwitchNode.start(config, topology);
    }
}
