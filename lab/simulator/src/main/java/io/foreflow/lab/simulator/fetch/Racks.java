package io.foreflow.lab.simulator.fetch;

import io.foreflow.common.model.Steering.Basis;
import io.foreflow.lab.report.RunReport;
import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.simulator.clock.World;
import io.foreflow.lab.simulator.flow.FlowNetwork;
import io.foreflow.lab.simulator.kernel.PageCache;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Every {@link Rack}, and the sums of what they have counted. */
public final class Racks {
    private final FlowNetwork network;
    private final List<Rack> racks;

    public Racks(World world, FlowNetwork network, long seed, boolean hasAgents) {
        this.network = network;
        this.racks = IntStream.range(0, network.cluster().racks())
                .mapToObj(number -> new Rack(number, world, network, seed, hasAgents))
                .toList();
    }

    public FlowNetwork network() {
        return network;
    }

    public Cluster cluster() {
        return network.cluster();
    }

    public List<Rack> all() {
        return racks;
    }

    public Rack get(int rack) {
        return racks.get(rack);
    }

    public Rack ofHost(int host) {
        return racks.get(cluster().rackOf(host));
    }

    public void watchWith(FetchWatcher watcher) {
        racks.forEach(rack -> rack.watcher = watcher);
    }

    public long moves() {
        return each(rack -> rack.moves).sum();
    }

    /** Connections that their clients closed for silence. */
    public long timeouts() {
        return each(rack -> rack.timeouts).sum();
    }

    public double fetchWaitMaxSeconds() {
        return (double) each(rack -> rack.silenceMaxNanos).max().orElse(0) / 1e9;
    }

    public long sumOverCaches(ToLongFunction<PageCache> figure) {
        return each(rack -> Arrays.stream(rack.caches).mapToLong(figure).sum()).sum();
    }

    /** It has no time to fall back, since leases are assumed and not run. */
    public RunReport.Placement placement() {
        return new RunReport.Placement(
                shareSentOn(Basis.ASSIGNMENT),
                shareSentOn(Basis.STANDING_PLAN),
                null,
                (int) each(rack -> rack.rules.peak).max().orElse(0),
                each(rack -> rack.rules.overflows).sum(),
                moves());
    }

    private double shareSentOn(Basis basis) {
        long all = each(rack -> LongStream.of(rack.largeBytesByBasis).sum()).sum();
        return (double) each(rack -> rack.largeBytesByBasis[basis.ordinal()]).sum() / (double) Math.max(1, all);
    }

    private LongStream each(ToLongFunction<Rack> figure) {
        return racks.stream().mapToLong(figure);
    }
}
