package io.foreflow.lab.harness.storm.workload;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws ranks from 0, each less likely than the one before by a power law. */
final class Zipf {
    private final double[] cumulativeWeights;

    Zipf(int ranks, double skew) {
        cumulativeWeights = new double[ranks];
        Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1, -skew));
        for (int rank = 1; rank < ranks; rank++) {
            cumulativeWeights[rank] += cumulativeWeights[rank - 1];
        }
    }

    int draw(SplittableRandom random) {
        double point = random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
        int rank = 0;
        while (cumulativeWeights[rank] <= point) {
            rank++;
        }
        return rank;
    }
}
