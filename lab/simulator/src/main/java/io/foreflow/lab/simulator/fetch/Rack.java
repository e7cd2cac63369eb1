package io.foreflow.lab.simulator.fetch;

import io.foreflow.common.model.Steering;
import io.foreflow.common.model.Steering.Basis;
import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.scenario.Draws;
import io.foreflow.lab.simulator.clock.Clock;
import io.foreflow.lab.simulator.clock.World;
import io.foreflow.lab.simulator.clock.Zone;
import io.foreflow.lab.simulator.flow.Flow;
import io.foreflow.lab.simulator.flow.FlowNetwork;
import io.foreflow.lab.simulator.kernel.PageCache;
import io.foreflow.wire.Rules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;

/**
 * Turns the fetches from one rack's hosts into flows, routes them as its leaf would, and counts what the report needs
 * of that. Its zone owns it.
 */
public final class Rack {
    /** From this size a fetch counts in the report's shares, whatever the product's own threshold. */
    public static final long LARGE_BYTES = 1_000_000;

    private final int number;
    private final Zone zone;
    private final Clock clock;
    private final FlowNetwork network;
    private final Cluster cluster;
    private final long seed;
    private final Executor fromHub;
    private final Executor toHub;
    final PageCache[] caches;
    final SimulatedRuleTable rules;
    final long[] largeBytesByBasis = new long[Basis.values().length];
    long moves;
    long timeouts;
    long silenceMaxNanos;
    FetchWatcher watcher = FetchWatcher.NONE;

    Rack(int number, World world, FlowNetwork network, long seed, boolean hasAgents) {
        this.number = number;
        this.zone = world.zoneOf(number);
        this.clock = zone.clock();
        this.network = network;
        this.cluster = network.cluster();
        this.seed = seed;
        this.fromHub = zone.postFrom(world.hub());
        this.toHub = world.hub().postFrom(zone);
        this.rules = new SimulatedRuleTable(cluster.ruleCapacity());
        caches = new PageCache[cluster.hostsPerRack()];
        Arrays.setAll(caches, host -> new PageCache(clock, network, cluster.host(number, host), hasAgents));
    }

    public Zone zone() {
        return zone;
    }

    public Executor fromHub() {
        return fromHub;
    }

    public Executor toHub() {
        return toHub;
    }

    public FlowNetwork network() {
        return network;
    }

    public PageCache cache(int host) {
        return caches[host % caches.length];
    }

    /** Passes a request to the server, which sends it once those before it on its connection have been sent. */
    public void start(BlockFetch fetch) {
        fetch.socket().owner.release(fetch);
    }

    public void steer(BlockFetch fetch, Steering steering) {
        boolean samePath = steering.label() == fetch.steering.label() && steering.basis() == fetch.steering.basis();
        fetch.steering = steering;
        fetch.shape();
        if (!samePath) {
            route(fetch);
        }
    }

    public void rehash(BlockFetch fetch) {
        fetch.flowKey = Draws.hash(seed, fetch.flowKey);
        route(fetch);
    }

    /** Sets an exact rule for one fetch, which makes {@code rulesInAll}. */
    public void pin(BlockFetch fetch, int spine, int rulesInAll) {
        rules.peak = Math.max(rules.peak, rulesInAll);
        fetch.pinnedSpine = spine;
        route(fetch);
    }

    public void install(Rules table) {
        rules.install(table);
        reroute();
    }

    public int rulesInstalled() {
        return rules.size();
    }

    /** Call when some link has gone down or come up. */
    public void reroute() {
        leaving().forEach(this::route);
    }

    /** The running fetches to other racks. */
    public List<BlockFetch> leaving() {
        List<BlockFetch> fetches = new ArrayList<>();
        for (int spine = 0; spine < cluster.spines(); spine++) {
            network.uplink(number, spine).forEachFlow(flow -> fetches.add(Objects.requireNonNull(BlockFetch.of(flow))));
        }
        return fetches;
    }

    /** A fetch's first hashed path is the same under every policy. */
    void arrived(BlockFetch fetch) {
        long block = (long) fetch.output().map() << Integer.SIZE | fetch.reducer();
        fetch.flowKey = Draws.hash(seed ^ fetch.output().shuffle().key(), block);
        fetch.silentSinceNanos = clock.nowNanos();
        watcher.arrived(fetch, clock.nowNanos());
    }

    void closed(BlockFetch fetch) {
        watcher.ended(fetch, clock.nowNanos());
        noteSilence(fetch);
        tally(fetch);
        if (fetch.sender != null) {
            fetch.sender.stop();
            fetch.sender = null;
        }
    }

    /** Call whenever a fetch's payload starts or stops. */
    void noteSilence(BlockFetch fetch) {
        if (!fetch.moving) {
            silenceMaxNanos = Math.max(silenceMaxNanos, clock.nowNanos() - fetch.silentSinceNanos);
        }
        fetch.silentSinceNanos = clock.nowNanos();
    }

    private void tally(BlockFetch fetch) {
        if (fetch.spine != BlockFetch.NO_SPINE && fetch.sizeBytes >= LARGE_BYTES) {
            long sentBytes = fetch.sentBytes();
            largeBytesByBasis[fetch.carriedBasis.ordinal()] += sentBytes - fetch.talliedBytes;
            fetch.talliedBytes = sentBytes;
        }
    }

    void route(BlockFetch fetch) {
        Flow flow = fetch.flow();
        int to = cluster.rackOf(fetch.destination());
        if (flow == null || to == number) {
            return;
        }
        tally(fetch);
        int label = fetch.steering.label();
        int spine = label == Steering.HASHED ? fetch.pinnedSpine : rules.spineFor(to, label);
        boolean ruled = spine != BlockFetch.NO_SPINE && network.isPathUp(number, spine, to);
        fetch.carriedBasis = ruled || label == Steering.HASHED ? fetch.steering.basis() : Basis.DEFAULT;
        if (!ruled) {
            spine = hashedSpine(fetch.flowKey, to);
        }
        if (spine != fetch.spine || !flow.isRouted()) {
            moves += spine != fetch.spine && fetch.spine != BlockFetch.NO_SPINE && fetch.sentBytes() > 0 ? 1 : 0;
            fetch.spine = spine;
            network.route(flow, number, spine, to);
        }
    }

    /** One of the spines whose two links are up. If there is none, the flow waits on a dead one. */
    private int hashedSpine(long flowKey, int to) {
        int first = Math.floorMod(flowKey, cluster.spines());
        if (network.isPathUp(number, first, to)) {
            return first;
        }
        for (int spine : new Draws(seed, flowKey).permutation(cluster.spines())) {
            if (network.isPathUp(number, spine, to)) {
                return spine;
            }
        }
        return first;
    }
}
