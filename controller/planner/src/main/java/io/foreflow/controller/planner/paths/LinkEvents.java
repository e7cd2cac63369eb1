package io.foreflow.controller.planner.paths;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Tells a failure or a repair, of the ports in one direction, from the ups and downs of an estimate. A weak link is tried
 * again and again, and each trial ends with a fall. So a fall is a failure only if it goes well below any of late.
 */
final class LinkEvents {
    private static final double FAILURE_SHARE = 0.5;
    /** A link that has been sound for this long starts afresh. */
    private static final long MEMORY_NANOS = 600_000_000_000L;

    /** Both are of the last call. */
    final BitSet failed = new BitSet();

    final BitSet repaired = new BitSet();

    private final double nominal;
    private final BitSet dead = new BitSet();
    /** The rate to which each port last failed, or else the nominal. */
    private final double[] failedRate;

    private final long[] weakNanos;

    LinkEvents(int ports, double nominalBytesPerSecond) {
        nominal = nominalBytesPerSecond;
        failedRate = new double[ports];
        Arrays.fill(failedRate, nominal);
        weakNanos = new long[ports];
    }

    void settled(double[] rates, long nowNanos) {
        for (int port = 0; port < rates.length; port++) {
            double rate = rates[port];
            failed.set(port, rate < FAILURE_SHARE * failedRate[port]);
            repaired.set(port, rate > 0 && dead.get(port));
            dead.set(port, rate == 0);
            if (rate > 0 && rate < nominal) {
                weakNanos[port] = nowNanos;
                failedRate[port] = failed.get(port) ? rate : failedRate[port];
            } else if (nowNanos - weakNanos[port] > MEMORY_NANOS) {
                failedRate[port] = nominal;
            }
        }
    }
}
