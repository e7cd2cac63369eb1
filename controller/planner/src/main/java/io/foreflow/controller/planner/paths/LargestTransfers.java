package io.foreflow.controller.planner.paths;

import java.util.Arrays;

/**
 * Tells how large each rack's few largest live transfers are, in one direction. The planner hears of a transfer's bytes
 * only when it ends, so this is about how far the counter of one of the rack's links can run ahead of the ledger. The
 * progress of many smaller transfers is spread over all of its links.
 */
final class LargestTransfers {
    private static final int FEW = 4;
    private static final int BUCKETS = Long.SIZE + 1;

    /** By rack, and by the number of leading zeros in a transfer's size. */
    private int[] counts = new int[0];

    private long[] bytes = new long[0];

    void growTo(int racks) {
        counts = Arrays.copyOf(counts, racks * BUCKETS);
        bytes = Arrays.copyOf(bytes, racks * BUCKETS);
    }

    /** @param sign 1 for a transfer that comes, and -1 for one that goes */
    void count(int rack, long sizeBytes, int sign) {
        int bucket = rack * BUCKETS + Long.numberOfLeadingZeros(sizeBytes);
        counts[bucket] += sign;
        bytes[bucket] += sign * sizeBytes;
    }

    double[] bytesByRack() {
        double[] sums = new double[counts.length / BUCKETS];
        for (int rack = 0; rack < sums.length; rack++) {
            for (int bucket = rack * BUCKETS, left = FEW; bucket < (rack + 1) * BUCKETS && left > 0; bucket++) {
                int taken = Math.min(left, counts[bucket]);
                sums[rack] += taken == 0 ? 0 : (double) bytes[bucket] * taken / counts[bucket];
                left -= taken;
            }
        }
        return sums;
    }
}
