package io.foreflow.lab.emulator.admin;

import io.foreflow.lab.emulator.admin.Reading.Kind;
import io.foreflow.lab.emulator.admin.Reading.Tally;
import io.foreflow.lab.emulator.admin.Reading.Usage;
import io.foreflow.lab.report.RunReport.Load;
import io.foreflow.lab.report.RunReport.Loads;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * What the switches and disks did during a run.
 *
 * @param deliveredShares for each kind of resource, what it delivered while backlogged over what its model owed
 */
public record FabricReport(Tally tally, Map<Kind, Double> deliveredShares, Loads loads) {
    private static final double DELIVERED_SHARE_MIN = 0.95;
    private static final int STEPS_MAX = 200;

    /** Backlog so brief says nothing about who set the pace: one late wake-up would decide it. */
    private static final double BACKLOG_MIN_SECONDS = 2;

    /** Puts disk10 after disk9. */
    private static final Comparator<String> BY_NUMBERS =
            Comparator.comparing(name -> name.replaceAll("\\d+", "00000$0").replaceAll("0*(\\d{6})", "$1"));

    /** The worst of {@link #deliveredShares}. */
    public double deliveredShare() {
        return Collections.min(deliveredShares.values());
    }

    /** False when the machine, and not the model, set the pace. */
    public boolean emulationValid() {
        return deliveredShare() >= DELIVERED_SHARE_MIN;
    }

    static FabricReport of(
            Tally tally, List<Reading> readings, Instant start, Instant end, Predicate<Reading> excused) {
        List<Usage> judged = readings.stream()
                .filter(excused.negate())
                .flatMap(reading -> reading.usages().stream())
                .toList();
        Map<Kind, Double> shares = new EnumMap<>(Kind.class);
        for (Kind kind : Kind.values()) {
            List<Usage> usages =
                    judged.stream().filter(usage -> usage.kind() == kind).toList();
            double backlogged =
                    usages.stream().mapToDouble(Usage::backloggedSeconds).sum();
            double lost = usages.stream().mapToDouble(Usage::lostSeconds).sum();
            shares.put(kind, 1 - lost / Math.max(backlogged, BACKLOG_MIN_SECONDS));
        }
        long lengthMillis = Math.max(1, Duration.between(start, end).toMillis());
        long stepMillis = 1000 * (1 + lengthMillis / 1000 / STEPS_MAX);
        int steps = (int) ((lengthMillis + stepMillis - 1) / stepMillis);
        return new FabricReport(
                tally,
                shares,
                new Loads(
                        stepMillis / 1e3,
                        loads(readings, Kind.UPLINK, start, stepMillis, steps),
                        loads(readings, Kind.DISK, start, stepMillis, steps)));
    }

    private static List<Load> loads(List<Reading> readings, Kind kind, Instant start, long stepMillis, int steps) {
        Map<String, float[]> rows = new HashMap<>();
        for (Reading reading : readings) {
            int step = (int) Math.min(steps - 1, (reading.atMillis() - start.toEpochMilli()) / stepMillis);
            for (Usage usage : reading.usages()) {
                if (usage.kind() == kind) {
                    float[] row = rows.computeIfAbsent(usage.name(), name -> new float[steps]);
                    row[step] += (float) (usage.loadSeconds() * 1e3 / stepMillis);
                }
            }
        }
        return rows.entrySet().stream()
                .sorted(Map.Entry.comparingByKey(BY_NUMBERS))
                .map(row -> new Load(row.getKey(), row.getValue()))
                .toList();
    }
}
