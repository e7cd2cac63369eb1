package io.foreflow.common.plan;

import io.foreflow.common.model.Steering;
import io.foreflow.wire.StandingPlan;
import io.foreflow.wire.WeakUplink;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * The path that a plan gives a transfer. The leader, the agent and a checker all work it out alike, so no message need
 * carry it. Each spine gets transfers in proportion to its weight, and one that loses weight sheds only its own.
 *
 * <p>A weighted rendezvous hash alone loads links unevenly by chance, which unsettles the weights. So a host's transfers are
 * first dealt to the spines in turn, a light spine keeps its part of those at even intervals, and only the rest are hashed.
 * See journal/derived-assignments.md.
 */
public final class Labels {
    /** A label is one byte. */
    private static final int SPINES_MAX = 255;

    /** The deal starts afresh this often, so that no pattern of destinations keeps meeting one spine. */
    private static final int ROUNDS_PER_DEAL = 16;

    /** The golden ratio, of 2^64. Its multiples spread evenly. */
    private static final long GOLDEN_STEP = 0x9e3779b97f4a7c15L;

    private Labels() {}

    /** Spine + 1, or {@link Steering#HASHED} within a rack, and where the plan has no path. */
    public static int of(StandingPlan plan, int sourceRack, int destinationRack, int host, long sequence) {
        int spines = Math.min(plan.getSpines(), SPINES_MAX);
        if (spines <= 0 || sourceRack == destinationRack) {
            return Steering.HASHED;
        }
        long ofHost = HashCommon.murmurHash3(host + 1L);
        long round = Math.floorDiv(sequence, spines);
        int dealt = Math.floorMod(sequence + (int) HashCommon.murmurHash3(ofHost + round / ROUNDS_PER_DEAL), spines);
        if (plan.getUpWeightCount() == 0) {
            return dealt + 1;
        }
        int up = sourceRack * spines;
        int down = destinationRack * spines;
        if (up + spines > plan.getUpWeightCount() || down + spines > plan.getDownWeightCount()) {
            return Steering.HASHED;
        }
        IntToDoubleFunction weights = spine -> (double) plan.getUpWeight(up + spine) * plan.getDownWeight(down + spine);
        double heaviest = 0;
        for (int spine = 0; spine < spines; spine++) {
            heaviest = Math.max(heaviest, weights.applyAsDouble(spine));
        }
        return heaviest * fractionOf(ofHost + round * GOLDEN_STEP) < weights.applyAsDouble(dealt)
                ? dealt + 1
                : rendezvous(HashCommon.murmurHash3(~ofHost + sequence), spines, weights);
    }

    /**
     * The label of a connection that has no transfer of its own, or {@link Steering#HASHED} if no uplink on its way is weak. A
     * spine's share is the square of its path's capacity: a weak link still gets what is hashed, and slows even a lone connection.
     */
    public static int aroundWeakUplinks(
            List<WeakUplink> weak, int spines, int sourceRack, int destinationRack, long name) {
        double[] shares = new double[spines];
        Arrays.fill(shares, 1);
        for (WeakUplink link : weak) {
            if (link.getSpine() < spines && sourceRack != destinationRack) {
                double share = link.getRack() == sourceRack
                        ? link.getUp()
                        : link.getRack() == destinationRack ? link.getDown() : 1;
                shares[link.getSpine()] = Math.min(shares[link.getSpine()], share);
            }
        }
        return Arrays.stream(shares).allMatch(share -> share == 1)
                ? Steering.HASHED
                : rendezvous(HashCommon.murmurHash3(name), spines, spine -> shares[spine] * shares[spine]);
    }

    private static int rendezvous(long name, int spines, IntToDoubleFunction weights) {
        int best = Steering.HASHED;
        double bestScore = 0;
        for (int spine = 0; spine < spines; spine++) {
            double score =
                    weights.applyAsDouble(spine) / -StrictMath.log(fractionOf(HashCommon.murmurHash3(name + spine)));
            if (score > bestScore) {
                best = spine + 1;
                bestScore = score;
            }
        }
        return best;
    }

    /** Above 0 and below 1. */
    private static double fractionOf(long bits) {
        return ((double) (bits >>> 32) + 0.5) / 0x1p32;
    }
}
