package io.foreflow.sim.fetch;

import io.foreflow.core.model.Steering;
import io.foreflow.core.model.Steering.Basis;
import io.foreflow.report.RunReport;
import io.foreflow.scenario.Cluster;
import io.foreflow.scenario.Draws;
import io.foreflow.sim.clock.Clock;
import io.foreflow.sim.flow.Disk;
import io.foreflow.sim.flow.Flow;
import io.foreflow.sim.flow.Network;
import io.foreflow.wire.Rules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Turns fetches into flows, routes them as the switches would, and counts what the report needs of that. */
public final class Transport {
    /** From this size a fetch counts in the report's shares, whatever the product's own threshold. */
    public static final long LARGE_BYTES = 1_000_000;

    private final Clock clock;
    private final Network network;
    private final Cluster cluster;
    private final long seed;
    private final RuleTables rules;
    private final Cache[] caches;
    private final long[] largeBytesByBasis = new long[Basis.values().length];
    private long moves;
    private long silenceMaxNanos;

    public Transport(Clock clock, Network network, long seed) {
        this.clock = clock;
        this.network = network;
        this.cluster = network.cluster();
        this.seed = seed;
        this.rules = new RuleTables(cluster);
        caches = new Cache[cluster.hosts()];
        Arrays.setAll(caches, host -> new Cache(network, host));
    }

    public Network network() {
        return network;
    }

    public Cache cache(int host) {
        return caches[host];
    }

    /** Makes a fetch, which the caller passes to {@code gate}. Its first hashed path is the same under every policy. */
    public BlockFetch create(Gate gate, Output output, int reducer, Consumer<BlockFetch> onDelivery) {
        BlockFetch fetch = new BlockFetch(this, gate, output, reducer, onDelivery);
        fetch.flowKey = Draws.hash(seed ^ output.shuffle().key(), (long) output.map() << Integer.SIZE | reducer);
        fetch.silentSinceNanos = clock.nowNanos();
        return fetch;
    }

    public Flow start(BlockFetch fetch) {
        int host = fetch.output().host();
        fetch.fromCache = caches[host].take(fetch);
        Disk source = fetch.fromCache
                ? network.memory(host)
                : network.disk(host, fetch.output().disk());
        Flow flow = source.open(fetch.sizeBytes, fetch);
        fetch.flow = flow;
        network.connect(flow, host, fetch.destination());
        flow.shape(fetch.steering.priority(), fetch.steering.rateCapBytesPerSecond());
        route(fetch);
        return flow;
    }

    public void steer(BlockFetch fetch, Steering steering) {
        boolean samePath = steering.label() == fetch.steering.label() && steering.basis() == fetch.steering.basis();
        fetch.steering = steering;
        if (fetch.flow != null) {
            fetch.flow.shape(steering.priority(), steering.rateCapBytesPerSecond());
        }
        if (!samePath) {
            route(fetch);
        }
    }

    public void rehash(BlockFetch fetch) {
        fetch.flowKey = Draws.hash(seed, fetch.flowKey);
        route(fetch);
    }

    /** Sets an exact rule for one fetch, as one of {@code rulesAtLeaf}. */
    public void pin(BlockFetch fetch, int spine, int rulesAtLeaf) {
        rules.noteSize(rulesAtLeaf);
        fetch.pinnedSpine = spine;
        route(fetch);
    }

    /** Gives up a fetch that has not been delivered. */
    public void abort(BlockFetch fetch) {
        if (fetch.flow != null) {
            fetch.flow.abort();
        }
        closed(fetch);
        fetch.gate.ended(fetch, false);
    }

    public void install(int rack, Rules table) {
        rules.install(rack, table);
        reroute(rack);
    }

    public int rulesInstalled(int rack) {
        return rules.size(rack);
    }

    /** Routes the fetches that leave a rack again, after its rules or some link's state changed. */
    public void reroute(int rack) {
        leaving(rack).forEach(this::route);
    }

    /** The running fetches from one rack to others. */
    public List<BlockFetch> leaving(int rack) {
        List<BlockFetch> fetches = new ArrayList<>();
        for (int spine = 0; spine < cluster.spines(); spine++) {
            network.uplink(rack, spine).forEachFlow(flow -> fetches.add((BlockFetch) flow.listener()));
        }
        return fetches;
    }

    public long moves() {
        return moves;
    }

    public double fetchWaitMaxSeconds() {
        return (double) silenceMaxNanos / 1e9;
    }

    public RunReport.Placement placement(@Nullable Double fallbackMaxMs) {
        double all = (double) Math.max(1, LongStream.of(largeBytesByBasis).sum());
        return new RunReport.Placement(
                (double) largeBytesByBasis[Basis.ASSIGNMENT.ordinal()] / all,
                (double) largeBytesByBasis[Basis.STANDING_PLAN.ordinal()] / all,
                fallbackMaxMs,
                rules.peak(),
                rules.overflows(),
                moves);
    }

    void closed(BlockFetch fetch) {
        noteSilence(fetch);
        tally(fetch);
        if (fetch.fromCache) {
            caches[fetch.output().host()].served(fetch);
        }
        fetch.flow = null;
    }

    /** Call whenever a fetch's payload starts or stops. */
    void noteSilence(BlockFetch fetch) {
        if (!fetch.moving) {
            silenceMaxNanos = Math.max(silenceMaxNanos, clock.nowNanos() - fetch.silentSinceNanos);
        }
        fetch.silentSinceNanos = clock.nowNanos();
    }

    private void tally(BlockFetch fetch) {
        if (fetch.flow != null && fetch.spine != BlockFetch.NO_SPINE && fetch.sizeBytes >= LARGE_BYTES) {
            long sentBytes = fetch.flow.sentBytes();
            largeBytesByBasis[fetch.carriedBasis.ordinal()] += sentBytes - fetch.talliedBytes;
            fetch.talliedBytes = sentBytes;
        }
    }

    private void route(BlockFetch fetch) {
        Flow flow = fetch.flow;
        int from = cluster.rackOf(fetch.output().host());
        int to = cluster.rackOf(fetch.destination());
        if (flow == null || from == to) {
            return;
        }
        tally(fetch);
        int label = fetch.steering.label();
        int spine = label == Steering.HASHED ? fetch.pinnedSpine : rules.spineFor(from, to, label);
        boolean ruled = spine != BlockFetch.NO_SPINE && network.isPathUp(from, spine, to);
        fetch.carriedBasis = ruled || label == Steering.HASHED ? fetch.steering.basis() : Basis.DEFAULT;
        if (!ruled) {
            spine = hashedSpine(fetch.flowKey, from, to);
        }
        if (spine != fetch.spine) {
            moves += fetch.spine != BlockFetch.NO_SPINE && flow.sentBytes() > 0 ? 1 : 0;
            fetch.spine = spine;
            network.route(flow, from, spine, to);
        }
    }

    /** One of the spines whose two links are up. If there is none, the flow waits on a dead one. */
    private int hashedSpine(long flowKey, int from, int to) {
        int first = Math.floorMod(flowKey, cluster.spines());
        if (network.isPathUp(from, first, to)) {
            return first;
        }
        for (int spine : new Draws(seed, flowKey).permutation(cluster.spines())) {
            if (network.isPathUp(from, spine, to)) {
                return spine;
            }
        }
        return first;
    }
}
