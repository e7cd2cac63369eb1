package io.foreflow.lab.report;

import io.foreflow.lab.report.RunReport.Load;
import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.scenario.Effect;
import io.foreflow.lab.scenario.Event;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.scenario.Target;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A link's or disk's load against what the scenario's events left of its rate. Against its nominal rate, a weak link that
 * is full would look idle. Both arrays are in percent, by step.
 *
 * @param use of the capacity that it had
 * @param capacity of its nominal rate
 */
record HeatRow(String name, int[] use, int[] capacity) {
    private static final int FULL_PERCENT = 90;

    static List<HeatRow> of(List<Load> loads, Target.Kind kind, double stepS, Optional<Scenario> scenario) {
        return loads.stream().map(load -> of(load, kind, stepS, scenario)).toList();
    }

    /** The share of the night for which it was full. */
    double fullShare() {
        return (double) IntStream.of(use).filter(used -> used >= FULL_PERCENT).count() / Math.max(1, use.length);
    }

    double meanUse() {
        return IntStream.of(use).average().orElse(0) / 100;
    }

    /** The mean share of its nominal rate that it had while it was full. */
    double capacityWhenFull() {
        return IntStream.range(0, use.length)
                        .filter(step -> use[step] >= FULL_PERCENT)
                        .map(step -> capacity[step])
                        .average()
                        .orElse(100)
                / 100;
    }

    private static HeatRow of(Load load, Target.Kind kind, double stepS, Optional<Scenario> scenario) {
        int steps = load.shares().length;
        double[] lost = new double[steps];
        scenario.ifPresent(night -> night.events().forEach(event -> {
            double share = shareTaken(event, kind, load.name(), night.cluster());
            double fromS = event.at().toMillis() / 1e3;
            double toS = event.until().map(end -> end.toMillis() / 1e3).orElse(Double.MAX_VALUE);
            for (int step = 0; share > 0 && step < steps; step++) {
                double overlapS = Math.min(toS, (step + 1) * stepS) - Math.max(fromS, step * stepS);
                lost[step] += share * Math.max(0, overlapS) / stepS;
            }
        }));
        HeatRow row = new HeatRow(load.name(), new int[steps], new int[steps]);
        for (int step = 0; step < steps; step++) {
            double capacity = Math.max(0, 1 - lost[step]);
            row.capacity[step] = (int) Math.round(100 * capacity);
            row.use[step] =
                    row.capacity[step] == 0 ? 0 : (int) Math.min(100, Math.round(100 * load.shares()[step] / capacity));
        }
        return row;
    }

    /**
     * Rows are named as targets are, such as {@code rack0/spine1 up}, or by the start of such a name for a group. The
     * emulator numbers a disk's host across racks.
     */
    private static double shareTaken(Event event, Target.Kind kind, String rowName, Cluster cluster) {
        Effect effect = event.effect();
        Target target = effect.target();
        if (target.kind() != kind) {
            return 0;
        }
        if (rowName.equals("host" + target.host(cluster) + "/disk" + target.disk())) {
            return shareTaken(effect);
        }
        String path = rowName.split(" ", -1)[0];
        if (!(target + "/").startsWith(path + "/")) {
            return 0;
        }
        int depth = path.split("/", -1).length;
        int members = kind == Target.Kind.LINK
                ? (depth == 1 ? cluster.spines() : 1)
                : (depth == 1 ? cluster.hostsPerRack() : 1) * (depth <= 2 ? cluster.disksPerHost() : 1);
        return shareTaken(effect) / members;
    }

    private static double shareTaken(Effect effect) {
        return effect instanceof Effect.Capacity kept ? 1 - kept.share() : ((Effect.Background) effect).share();
    }
}
