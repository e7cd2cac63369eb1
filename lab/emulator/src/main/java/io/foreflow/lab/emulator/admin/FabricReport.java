package io.foreflow.lab.emulator.admin;

import io.foreflow.lab.emulator.admin.Reading.Kind;
import io.foreflow.lab.emulator.admin.Reading.Tally;
import io.foreflow.lab.emulator.admin.Reading.Usage;
import io.foreflow.lab.report.Part;
import io.foreflow.lab.report.RunReport.Load;
import io.foreflow.lab.report.RunReport.Loads;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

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

    /** As {@link Conditions} names disks and directions: {@code host3/disk0}, {@code leaf0>spine1} or {@code agent3>leaf1}. */
    private static final Pattern NAME = Pattern.compile("([a-z]+)(\\d+)[/>][a-z]+(\\d+)");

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
        return new FabricReport(tally, shares, new Loads(stepMillis / 1e3, loads(readings, start, stepMillis, steps)));
    }

    private static List<Load> loads(List<Reading> readings, Instant start, long stepMillis, int steps) {
        Map<String, Load> rows = new TreeMap<>();
        for (Reading reading : readings) {
            int step = (int) Math.min(steps - 1, (reading.atMillis() - start.toEpochMilli()) / stepMillis);
            for (Usage usage : reading.usages()) {
                Load row = rows.computeIfAbsent(
                        usage.name(), name -> new Load(partOf(usage), new float[steps], new float[steps]));
                double busySeconds = usage.kind() == Kind.DISK
                        ? usage.backloggedSeconds() - usage.lostSeconds()
                        : usage.loadSeconds();
                row.shares()[step] += (float) (usage.loadSeconds() * 1e3 / stepMillis);
                row.busyShares()[step] += (float) (busySeconds * 1e3 / stepMillis);
            }
        }
        return List.copyOf(rows.values());
    }

    private static Part partOf(Usage usage) {
        MatchResult name = NAME.matcher(usage.name()).results().findFirst().orElseThrow();
        int from = Integer.parseInt(name.group(2));
        int to = Integer.parseInt(name.group(3));
        boolean fromLeaf = name.group(1).equals("leaf");
        return switch (usage.kind()) {
            case UPLINK -> fromLeaf ? Part.uplink(from, to, false) : Part.uplink(to, from, true);
            case NIC -> Part.hostLink(fromLeaf ? to : from, fromLeaf);
            case DISK -> Part.disk(from, to);
        };
    }
}
