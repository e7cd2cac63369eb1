package io.foreflow.controller.planner.paths;

import io.foreflow.common.plan.SequenceTable;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Bounds how many blocks the planner follows, in a second and in all. Each costs it several cache misses, and a planner that falls behind ends
 * every lease. So in a lasting flood it follows one block in several, and counts that one as so many times as large. The others
 * are durable and placed by the plan all the same, and lose only the second choice of {@link FastFlows}. See
 * journal/ledger-of-products.md.
 */
public final class Sampling {
    private static final double BLOCKS_PER_NANO = 250_000 / 1e9;

    /** So many beyond that rate are still all followed, which is more than a storm on 2,400 hosts. */
    private static final int BURST_BLOCKS = 500_000;

    private static final int BLOCKS_PER_STEP = 100_000;
    /** About as many as that rate keeps live, a second or two of work for a new leader, and 100 MB. */
    private static final int LIVE_BLOCKS = 5_000_000;

    /** A larger cluster's controller has more memory. */
    private static final int LIVE_BLOCKS_OF_HOST_MIN = 50_000;

    /** Beyond a host's share of live blocks, the sample halves this often as they double. */
    private static final int HALVINGS_PER_SHARE = 16;

    /** A machine too slow for that rate shows it by falling behind. From here on, each step halves the sample. */
    private static final long BEHIND_MIN_NANOS = 40_000_000;

    private static final long BEHIND_STEP_NANOS = 10_000_000;
    private static final int HALVINGS_MAX = 6;

    private int halvings;
    private double excessBlocks;
    private long countedNanos;
    private int oneIn = 1;

    public void runsBehind(long nanos) {
        halvings = (int) Math.min(HALVINGS_MAX, Math.max(0, nanos - BEHIND_MIN_NANOS) / BEHIND_STEP_NANOS);
    }

    /** Call before each batch, with how many live blocks of its host are followed. */
    public void advance(int followedBlocks, int hosts, long nowNanos) {
        int share = Math.max(LIVE_BLOCKS_OF_HOST_MIN, LIVE_BLOCKS / hosts);
        int forMemory = (int) Math.min(HALVINGS_MAX, (long) (followedBlocks - share) * HALVINGS_PER_SHARE / share);
        excessBlocks = Math.max(0, excessBlocks - (double) Math.max(0, nowNanos - countedNanos) * BLOCKS_PER_NANO);
        countedNanos = nowNanos;
        oneIn = Math.max(
                1 << Math.max(halvings, forMemory),
                1 + (int) (Math.max(0, excessBlocks - BURST_BLOCKS) / BLOCKS_PER_STEP));
    }

    /** How many blocks this one stands for, or 0 if it is not followed. */
    public int weightOf(int host, long sequence) {
        if (!isPicked(host, sequence, oneIn)) {
            return 0;
        }
        excessBlocks++;
        return oneIn;
    }

    /** Of the blocks that were announced before their hosts' sessions, one in so many is followed. */
    public static int oneInOfEarlier(long ledgerBlocks) {
        return 1 + (int) (ledgerBlocks / LIVE_BLOCKS);
    }

    /** Whole pages are skipped, so that they take no memory and their endings little time. A smaller sample is part of a larger one. */
    public static boolean isPicked(int host, long sequence, int oneIn) {
        return oneIn == 1
                || (HashCommon.murmurHash3(SequenceTable.pageOf(sequence) << Character.SIZE | host) >>> 32) * oneIn
                        < 1L << 32;
    }
}
