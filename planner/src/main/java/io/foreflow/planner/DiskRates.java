package io.foreflow.planner;

import io.foreflow.wire.Observation;
import java.util.Arrays;

/** The disks' rates as their agents have measured them. */
final class DiskRates {
    /** Until any disk is measured: a spinning disk beside a 10 Gbit/s link. */
    private static final double FIRST_GUESS_OF_NIC = 0.125;

    private final long[][] byHost;
    private final double firstGuess;
    private double sum;
    private int measured;

    DiskRates(Layout layout) {
        byHost = new long[layout.hosts][0];
        firstGuess = layout.nicBytesPerSecond * FIRST_GUESS_OF_NIC;
    }

    void observed(int host, Observation observation) {
        if (observation.getDiskBytesPerSecondCount() > 0) {
            count(byHost[host], -1);
            byHost[host] = new long[observation.getDiskBytesPerSecondCount()];
            Arrays.setAll(byHost[host], observation::getDiskBytesPerSecond);
            count(byHost[host], 1);
        }
    }

    double typical() {
        return measured == 0 ? firstGuess : sum / measured;
    }

    double of(int host, int disk) {
        return disk < byHost[host].length && byHost[host][disk] > 0 ? (double) byHost[host][disk] : typical();
    }

    private void count(long[] rates, int sign) {
        for (long rate : rates) {
            if (rate > 0) {
                sum += (double) (sign * rate);
                measured += sign;
            }
        }
    }
}
