package io.foreflow.controller.planner.paths;

import java.util.Arrays;

/**
 * At how many looks each port has had at least one transfer, at least two, and so on. Counters show only a link's mean rate, and this
 * tells how uneven the load behind it was. Immutable.
 *
 * @param atLeast by port, and by number of transfers
 */
record Occupancy(int looks, int[] atLeast) {
    /** More transfers count as this many, since their load is even enough. */
    static final int FEW = 4;

    /** Of one port. The counts may wrap, since only their differences are used. */
    record OfPort(int looks, int[] atLeast) {
        /** The most transfers at once since {@code peakFrom}, over their mean number since {@code meanFrom}. 1 if that mean is 0. */
        double peakOverMean(OfPort peakFrom, OfPort meanFrom) {
            int peak = 0;
            double sum = 0;
            for (; peak < FEW && atLeast[peak] != peakFrom.atLeast[peak]; peak++) {
                sum += atLeast[peak] - meanFrom.atLeast[peak];
            }
            return sum == 0 ? 1 : (double) peak * (looks - meanFrom.looks) / sum;
        }
    }

    Occupancy(int ports) {
        this(0, new int[ports * FEW]);
    }

    Occupancy afterLookAt(int[] transfersByPort) {
        int[] next = atLeast.clone();
        for (int port = 0; port < transfersByPort.length; port++) {
            for (int level = 0; level < Math.min(FEW, transfersByPort[port]); level++) {
                next[port * FEW + level]++;
            }
        }
        return new Occupancy(looks + 1, next);
    }

    OfPort of(int port) {
        return new OfPort(looks, Arrays.copyOfRange(atLeast, port * FEW, (port + 1) * FEW));
    }
}
