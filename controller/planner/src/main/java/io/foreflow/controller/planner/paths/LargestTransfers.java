package io.foreflow.controller.planner.paths;

import java.util.Arrays;

/**
 * Tells how large each rack's few largest live transfers are, in one direction. The planner hears of a transfer's bytes
 * only when it ends, so this is about how far the counter of one of the rack's links can run ahead of the ledger. The
 * progress of many smaller transfers is spread over all of its links.
 */
final class LargestTransfers {
    private static final int FEW = 4;

    /** By rack, and by the number of leading zeros in a transfer's size. */
    private int[][] counts = new int[0][];

    private long[][] bytes = new long[0][];

    void growTo(int racks) {
        int known = counts.length;
        counts = Arrays.copyOf(counts, racks);
        bytes = Arrays.copyOf(bytes, racks);
        for (int rack = known; rack < racks; rack++) {
            counts[rack] = new int[Long.SIZE + 1];
            bytes[rack] = new long[Long.SIZE + 1];
        }
    }

    /** @param sign 1 for a transfer that comes, and -1 for one that goes */
    void count(int rack, long sizeBytes, int sign) {
        int bucket = Long.numberOfLeadingZeros(sizeBytes);
        counts[rack][bucket] += sign;
        bytes[rack][bucket] += sign * sizeBytes;
    }

    double[] bytesByRack() {
        double[] sums = new double[counts.length];
        for (int rack = 0; rack < counts.length; rack++) {
            for (int bucket = 0, left = FEW; bucket <= Long.SIZE && left > 0; bucket++) {
                int taken = Math.min(left, counts[rack][bucket]);
                sums[rack] += taken == 0 ? 0 : (double) bytes[rack][bucket] * taken / counts[rack][bucket];
                left -= taken;
            }
        }
        return sums;
    }
}
