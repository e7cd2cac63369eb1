package io.foreflow.common.plan;

import io.foreflow.common.model.Steering;
import io.foreflow.wire.StandingPlan;
import it.unimi.dsi.fastutil.HashCommon;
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
