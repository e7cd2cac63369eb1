package io.foreflow.lab.simulator.policy;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.NodeId.Role;
import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.simulator.clock.Clock;
import io.foreflow.lab.simulator.fetch.Racks;
import io.foreflow.lab.simulator.flow.Link;
import io.foreflow.wire.Counters;
import io.foreflow.wire.PortCounters;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;

/** Reads every switch's port counters, and hands them over {@code stats_delay} later. */
final class PortCounterFeed {
    private static final long PERIOD_NANOS = 250_000_000;
    /** A flow that a link holds back has about its sender's window queued there. */
    private static final long WINDOW_BYTES = 2_000_000;

    private final Clock clock;
    private final Racks racks;
    private final Cluster cluster;
    private final BiConsumer<NodeId, Counters> receiver;

    PortCounterFeed(Clock clock, Racks racks, BiConsumer<NodeId, Counters> receiver) {
        this.clock = clock;
        this.racks = racks;
        this.cluster = racks.cluster();
        this.receiver = receiver;
    }

    void start() {
        clock.every(PERIOD_NANOS, this::sample);
    }

    private void sample() {
        Map<NodeId, Counters> samples = new LinkedHashMap<>();
        for (int index = 0; index < cluster.racks(); index++) {
            int rack = index;
            Counters.Builder leaf =
                    read(cluster.spines(), spine -> racks.network().uplink(rack, spine));
            samples.put(
                    new NodeId(Role.LEAF, rack),
                    leaf.setRulesInstalled(racks.get(rack).rulesInstalled()).build());
        }
        for (int index = 0; index < cluster.spines(); index++) {
            int spine = index;
            samples.put(
                    new NodeId(Role.SPINE, spine),
                    read(cluster.racks(), rack -> racks.network().downlink(rack, spine))
                            .build());
        }
        clock.after(cluster.statsDelay().toNanos(), () -> samples.forEach(receiver));
    }

    private Counters.Builder read(int ports, IntFunction<Link> links) {
        Counters.Builder counters = Counters.newBuilder()
                .setSampledNanos(clock.nowNanos())
                .setAgeNanos(cluster.statsDelay().toNanos());
        for (int port = 0; port < ports; port++) {
            Link link = links.apply(port);
            counters.addPorts(PortCounters.newBuilder()
                    .setBytes(Math.round(link.bytesCarried()))
                    .setQueuedBytes(WINDOW_BYTES * link.flowsHeldBack())
                    .setUp(link.isUp()));
        }
        return counters;
    }
}
