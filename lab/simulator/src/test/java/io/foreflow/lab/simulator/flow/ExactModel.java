package io.foreflow.lab.simulator.flow;

import io.foreflow.lab.scenario.Cluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The fluid model solved the slow, obvious way: progressive filling of every flow, class by class, at every event. */
final class ExactModel {
    record Transfer(double startSeconds, long bytes, int from, int to, int spine, int priority) {}

    private final Cluster cluster;
    private final List<Transfer> transfers;

    /** Disks know no classes, so the result is exact only if all share a class or no disk limits anyone. */
    ExactModel(Cluster cluster, List<Transfer> transfers) {
        this.cluster = cluster;
        this.transfers = transfers;
    }

    double[] endSeconds() {
        double[] left = transfers.stream().mapToDouble(Transfer::bytes).toArray();
        double[] ends = new double[left.length];
        for (double now = 0; Arrays.stream(left).anyMatch(bytes -> bytes > 1); ) {
            double present = now;
            List<Integer> running = IntStream.range(0, left.length)
                    .filter(i -> left[i] > 1 && transfers.get(i).startSeconds() <= present + 1e-12)
                    .boxed()
                    .toList();
            double[] rates = rates(running);
            double step = transfers.stream()
                    .mapToDouble(transfer -> transfer.startSeconds() - present)
                    .filter(wait -> wait > 1e-12)
                    .min()
                    .orElse(Double.POSITIVE_INFINITY);
            for (int i : running) {
                step = Math.min(step, left[i] / rates[i]);
            }
            now += step;
            for (int i : running) {
                left[i] -= rates[i] * step;
                ends[i] = now;
            }
        }
        return ends;
    }

    private double[] rates(List<Integer> running) {
        Map<String, Double> room = new HashMap<>();
        running.forEach(i -> resources(i).forEach(name -> room.put(name, capacity(name, running))));
        double[] rates = new double[transfers.size()];
        for (int priority = 0; priority < 8; priority++) {
            List<Integer> rising = new ArrayList<>();
            for (int i : running) {
                if (transfers.get(i).priority() == priority) {
                    rising.add(i);
                }
            }
            while (!rising.isEmpty()) {
                Map<String, Integer> users = new HashMap<>();
                rising.forEach(i -> resources(i).forEach(name -> users.merge(name, 1, Integer::sum)));
                double rise = users.keySet().stream()
                        .mapToDouble(name -> Math.max(0, room.get(name)) / users.get(name))
                        .min()
                        .orElseThrow();
                rising.forEach(i -> rates[i] += rise);
                users.forEach((name, count) -> room.merge(name, -rise * count, Double::sum));
                rising.removeIf(i -> resources(i).stream().anyMatch(name -> room.get(name) < 1e-3));
            }
        }
        return rates;
    }

    private double capacity(String name, List<Integer> running) {
        if (name.startsWith("disk")) {
            return cluster.disk().bytesPerSecond((int)
                    running.stream().filter(i -> resources(i).contains(name)).count());
        }
        return (double) (name.startsWith("nic") ? cluster.nic() : cluster.uplink()).bytesPerSecond();
    }

    private List<String> resources(int index) {
        Transfer transfer = transfers.get(index);
        List<String> names = new ArrayList<>(
                List.of("disk " + transfer.from(), "nic out " + transfer.from(), "nic in " + transfer.to()));
        if (cluster.rackOf(transfer.from()) != cluster.rackOf(transfer.to())) {
            names.add("up " + cluster.rackOf(transfer.from()) + " " + transfer.spine());
            names.add("down " + cluster.rackOf(transfer.to()) + " " + transfer.spine());
        }
        return names;
    }
}
