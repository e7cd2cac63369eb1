package io.foreflow.controller.planner.paths;

import io.foreflow.common.model.Topology;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.Rules;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.OptionalLong;
import java.util.function.BiConsumer;

/** Keeps the spine weights, the leaves' rules and the fast transfers' paths in step with what the links can carry. */
public final class Routing {
    /** Paths stay as they are for this long after a change. Meanwhile agents take a dead link for a stall. */
    public static final long HOLD_NANOS = 1_000_000_000;
    /** Uneven weights also depend on the traffic, so they are worked out again now and then. */
    private static final long REFRESH_NANOS = 10_000_000_000L;

    private static final int VISITS_PER_CALL = 100_000;

    public final TransferLoad ledger;
    public final Paths paths;
    public final Matching matching;
    public final FastFlows fastFlows;
    public final Choices choices = new Choices();

    private final FlatTopology layout;
    private final boolean steers;

    private final Int2ObjectMap<Rules> rulesByRack = new Int2ObjectOpenHashMap<>();
    private final BitSet leaves = new BitSet();
    private final BitSet leavesWithoutRules = new BitSet();
    private Links links;
    private SpineWeights weights;
    private OptionalLong changedNanos = OptionalLong.empty();
    /** The first host whose transfers may still have the labels of earlier weights. */
    private int nextHost;

    private long relabelled;

    /** @param steers if not, links are still watched, and all transfers are hashed */
    public Routing(FlatTopology layout, boolean steers) {
        this.layout = layout;
        this.steers = steers;
        ledger = new TransferLoad(layout);
        links = new Links(layout, ledger);
        paths = new Paths(layout, ledger);
        matching = new Matching(layout, ledger, new Levelling(layout, ledger, paths, choices));
        fastFlows = new FastFlows(layout, ledger, links, paths, choices);
        weights = new SpineWeights(layout, links, ledger, () -> {});
        applyWeights(() -> {});
    }

    /** Only new racks or another rate of uplinks cost the links' estimates, which the next counters bring back. */
    public void follow(Topology next, Runnable pulse) {
        boolean hasSameLinks = next.countRacks() == layout.racks
                && (double) next.uplink().bytesPerSecond() == layout.uplinkBytesPerSecond;
        boolean hasSameRules =
                next.usedRacks().length == layout.usedRacks.length && next.ruleCapacity() == layout.ruleCapacity;
        layout.follow(next);
        ledger.fitTopology();
        if (!hasSameLinks) {
            links = new Links(layout, ledger);
            fastFlows.follow(links);
        }
        if (!hasSameLinks || !hasSameRules) {
            weights = new SpineWeights(layout, links, ledger, pulse);
            applyWeights(pulse);
        }
    }

    public Links links() {
        return links;
    }

    public SpineWeights weights() {
        return weights;
    }

    public Rules rulesOf(int rack) {
        return rulesByRack.getOrDefault(rack, Rules.getDefaultInstance());
    }

    /** Live transfers given a new path, most of which had not started. */
    public long moves() {
        return relabelled + fastFlows.moves();
    }

    public void leafJoined(int rack) {
        leaves.set(rack);
        leavesWithoutRules.set(rack);
    }

    public void leafLeft(int rack) {
        leaves.clear(rack);
    }

    /** Once a round, before its plan is written. */
    public void reconsider(long nowNanos, Runnable pulse) {
        changedNanos = OptionalLong.of(changedNanos.orElse(nowNanos));
        long heldNanos = nowNanos - changedNanos.getAsLong();
        if (nextHost < layout.hosts || heldNanos < HOLD_NANOS) {
            return;
        }
        boolean changed = links.settle(nowNanos);
        if (steers) {
            paths.name(links.weakUplinks());
        }
        if (steers && (changed || (heldNanos >= REFRESH_NANOS && !links.areEven()))) {
            changedNanos = OptionalLong.of(nowNanos);
            SpineWeights next = new SpineWeights(layout, links, ledger, pulse);
            if (changed || next.differsFrom(weights)) {
                weights = next;
                applyWeights(pulse);
            }
        }
    }

    public void advance(
            BiConsumer<Integer, Rules> installer, BiConsumer<Integer, Assignments> assigner, Runnable pulse) {
        if (!leavesWithoutRules.isEmpty()) {
            leavesWithoutRules.stream().filter(leaves::get).forEach(rack -> installer.accept(rack, rulesOf(rack)));
            leavesWithoutRules.clear();
        }
        relabelSome(pulse);
        choices.send(assigner);
    }

    private void applyWeights(Runnable pulse) {
        paths.fitTopology();
        if (steers) {
            paths.follow(weights, links.areEven());
        }
        for (int rack : layout.usedRacks) {
            pulse.run();
            Rules table = paths.rules(rack);
            if (!table.equals(rulesOf(rack))) {
                rulesByRack.put(rack, table);
                leavesWithoutRules.set(rack);
            }
        }
        nextHost = 0;
    }

    /** Brings the ledger in line with the paths that agents now work out from the plan, a bounded number in each call. */
    private void relabelSome(Runnable pulse) {
        for (int visits = 0; nextHost < layout.hosts && visits < VISITS_PER_CALL; nextHost++) {
            int host = nextHost;
            visits += ledger.transfers(host);
            ledger.forEach(host, pulse, sequence -> relabel(host, sequence));
        }
    }

    private void relabel(int host, long sequence) {
        long row = ledger.row(host, sequence);
        if (TransferLoad.hasStarted(row)) {
            fastFlows.reconsider(host, sequence);
            return;
        }
        int label = paths.labelOf(host, sequence, ledger.reducerOf(row).host);
        if (label != TransferLoad.labelOf(row)) {
            ledger.relabel(host, sequence, label);
            relabelled++;
        }
    }
}
