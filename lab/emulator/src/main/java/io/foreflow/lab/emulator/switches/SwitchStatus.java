package io.foreflow.lab.emulator.switches;

import io.foreflow.common.model.NodeId;
import io.foreflow.lab.emulator.admin.Reading.Tally;
import io.foreflow.wire.Counters;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.stream.IntStream;

/** A switch as its operator sees it. The switch's thread takes a snapshot now and then, and any thread may read that. */
final class SwitchStatus {
    record FabricPort(long bytes, long queuedBytes, boolean up) {}

    /** @param ports by spine on a leaf, and by rack on a spine */
    record Snapshot(String node, List<FabricPort> ports, int rules, Tally totals) {}

    private final NodeId node;
    private final Switch plane;
    private volatile Snapshot latest;

    SwitchStatus(NodeId node, Switch plane, MeterRegistry metrics) {
        this.node = node;
        this.plane = plane;
        latest = snapshot(node, plane, plane.count(System.nanoTime()));
        Gauge.builder("foreflow.switch.rules", () -> latest.rules()).register(metrics);
        FunctionCounter.builder("foreflow.switch.rules.refused", this, s ->
                        (double) s.latest.totals().ruleOverflows())
                .register(metrics);
        FunctionCounter.builder("foreflow.switch.dropped.packets", this, s ->
                        (double) s.latest.totals().droppedPackets())
                .register(metrics);
        IntStream.range(0, plane.trunks.size()).forEach(port -> register(port, metrics));
    }

    void update(Counters counters) {
        latest = snapshot(node, plane, counters);
    }

    Snapshot latest() {
        return latest;
    }

    private void register(int port, MeterRegistry metrics) {
        Tags tags = Tags.of("port", Integer.toString(port));
        FunctionCounter.builder("foreflow.switch.port.bytes", this, s ->
                        (double) s.port(port).bytes())
                .tags(tags)
                .register(metrics);
        Gauge.builder("foreflow.switch.port.queued.bytes", () -> port(port).queuedBytes())
                .tags(tags)
                .register(metrics);
        Gauge.builder("foreflow.switch.port.up", () -> port(port).up() ? 1 : 0)
                .tags(tags)
                .register(metrics);
    }

    private FabricPort port(int index) {
        return latest.ports().get(index);
    }

    private static Snapshot snapshot(NodeId node, Switch plane, Counters counters) {
        List<FabricPort> ports = counters.getPortsList().stream()
                .map(port -> new FabricPort(port.getBytes(), port.getQueuedBytes(), port.getUp()))
                .toList();
        return new Snapshot(node.toString(), ports, counters.getRulesInstalled(), plane.tally());
    }
}
