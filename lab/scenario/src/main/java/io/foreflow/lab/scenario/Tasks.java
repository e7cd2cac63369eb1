package io.foreflow.lab.scenario;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** One phase of one job: where each task runs, how long it computes, and its share of the shuffle. */
final class Tasks {
    private static final double COMPUTE_SPREAD = 0.1;

    final int[] hosts;
    final long[] computeNanos;
    /** The weights of all tasks before each one; from exactly 0 to exactly 1, with one entry more than the tasks. */
    final double[] shareBefore;

    Tasks(int[] hosts, double[] weights, Duration compute, Draws draws) {
        this.hosts = hosts;
        computeNanos = new long[hosts.length];
        shareBefore = new double[hosts.length + 1];
        for (int task = 0; task < hosts.length; task++) {
            double factor = 1 + COMPUTE_SPREAD * (2 * draws.fraction() - 1);
            computeNanos[task] = Math.round((double) compute.toNanos() * factor);
            shareBefore[task + 1] = shareBefore[task] + weights[task];
        }
        double total = shareBefore[hosts.length];
        for (int task = 1; task <= hosts.length; task++) {
            shareBefore[task] /= total;
        }
    }

    /** The given weights or, without any, Zipf's in a random order. */
    static double[] weights(int tasks, List<Double> given, double exponent, Draws draws) {
        if (!given.isEmpty()) {
            return given.stream().mapToDouble(weight -> weight).toArray();
        }
        return IntStream.of(draws.permutation(tasks))
                .mapToDouble(rank -> StrictMath.pow(rank + 1, -exponent))
                .toArray();
    }

    static int[] hosts(int tasks, List<Integer> given, List<Integer> allowedRacks, Cluster cluster, Draws draws) {
        return given.isEmpty()
                ? spread(tasks, allowedRacks, cluster, draws)
                : given.stream().mapToInt(host -> host).toArray();
    }

    /** Deals tasks out to the hosts of the allowed racks in a random order, so that no host gets two more than another. */
    private static int[] spread(int tasks, List<Integer> allowedRacks, Cluster cluster, Draws draws) {
        int[] racks = allowedRacks.isEmpty()
                ? IntStream.range(0, cluster.racks()).toArray()
                : allowedRacks.stream().mapToInt(rack -> rack).distinct().toArray();
        int[] rackOrder = draws.permutation(racks.length);
        int[] hosts = new int[tasks];
        for (int turn = 0; turn < Math.min(tasks, racks.length); turn++) {
            int[] hostOrder = draws.permutation(cluster.hostsPerRack());
            for (int task = turn, round = 0; task < tasks; task += racks.length, round++) {
                hosts[task] = cluster.host(racks[rackOrder[turn]], hostOrder[round % hostOrder.length]);
            }
        }
        return hosts;
    }
}
