package io.foreflow.agent.frameworks.spark;

import io.foreflow.common.model.MapOutput;
import java.util.Arrays;

/** What this host has seen of one shuffle: its own share of each partition, and the ranges that tasks have asked for. */
final class ShuffleProfile {
    /** Wider shuffles are predicted from requests alone. */
    static final int PARTITIONS_MAX = 16_384;

    /** The outputs are dealt into two halves, whose agreement tells real differences in size from chance. */
    private final float[][] bytesByHalf;

    private final int[] endByFirst;
    private final int[] doubtfulEndByFirst;
    private int outputs;
    private int outputsRemoved;
    private double[] sizes = {};

    /** When a task elsewhere last asked for some of it. */
    long askedNanos;

    boolean wasAsked;

    ShuffleProfile(int partitions) {
        bytesByHalf = new float[2][partitions];
        endByFirst = new int[partitions];
        doubtfulEndByFirst = new int[partitions];
    }

    int partitions() {
        return endByFirst.length;
    }

    void add(MapOutput output) {
        if (output.partitions() == partitions()) {
            float[] half = bytesByHalf[outputs++ % 2];
            for (int partition = 0; partition < half.length; partition++) {
                half[partition] += (float) output.sizeBytes(partition, partition + 1);
            }
            sizes = new double[0];
        }
    }

    /** Returns whether none is left. Its sizes stay in the profile. */
    boolean removeOutput() {
        return ++outputsRemoved >= outputs;
    }

    /** Returns whether that is news. A range that may be only a piece counts once it has been asked for twice. */
    boolean asked(int first, int end, boolean whole) {
        if (end > partitions() || end <= endByFirst[first]) {
            return false;
        } else if (!whole && doubtfulEndByFirst[first] != end) {
            doubtfulEndByFirst[first] = end;
            return false;
        }
        endByFirst[first] = end;
        return true;
    }

    /** Whether a request from this partition on may be a stage's first, and not just the next of one that is under way. */
    boolean mayBeginRead(int first) {
        return !wasAsked || (first < partitions() && askedEnd(first) > 0);
    }

    /** The end of the widest range that was asked for from this partition, or 0. */
    int askedEnd(int first) {
        return endByFirst[first];
    }

    /**
     * Each partition's size, in this host's bytes. Spark goes by all hosts' sum, which varies less than a sample of it, so
     * each size is drawn towards the mean by the part of the variance that is chance.
     */
    double[] sizes() {
        if (sizes.length == 0) {
            double[] raw = new double[partitions()];
            Arrays.setAll(raw, partition -> bytesByHalf[0][partition] + bytesByHalf[1][partition]);
            double mean = Arrays.stream(raw).sum() / raw.length;
            double real = realPartOfVariance(raw, mean);
            sizes = Arrays.stream(raw).map(size -> mean + real * (size - mean)).toArray();
        }
        return sizes;
    }

    private double realPartOfVariance(double[] raw, double mean) {
        double firstMean = 0;
        for (float bytes : bytesByHalf[0]) {
            firstMean += bytes / (double) raw.length;
        }
        double secondMean = mean - firstMean;
        double covariance = 0;
        double variance = 0;
        for (int partition = 0; partition < raw.length; partition++) {
            covariance += (bytesByHalf[0][partition] - firstMean) * (bytesByHalf[1][partition] - secondMean);
            variance += (raw[partition] - mean) * (raw[partition] - mean);
        }
        if (outputs < 2 || variance == 0 || firstMean * secondMean <= 0) {
            return 1;
        }
        return Math.max(0, Math.min(1, covariance * mean * mean / (firstMean * secondMean) / variance));
    }
}
