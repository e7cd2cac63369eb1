package io.foreflow.lab.harness.storm;

import io.foreflow.controller.server.ControllerStatus;
import io.foreflow.lab.harness.storm.Delays.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The benchmark's {@code report.json}.
 *
 * @param acknowledged the lowest of any storm, as is {@code assigned}
 * @param latencyMs over every fetch of every storm, the first included
 * @param balance the busiest link over the best possible, in the worst storm
 * @param failover null unless the leader was struck
 */
record StormReport(
        int hosts,
        int fetches,
        long acknowledged,
        long assigned,
        Latency latencyMs,
        double firstStormMaxMs,
        Balance balance,
        long lapses,
        long refusals,
        long elections,
        int rulesPeak,
        long ruleOverflows,
        @Nullable Failover failover,
        List<String> violations,
        List<Row> storms) {

    record Latency(double p50, double p99, double max) {
        static Latency of(Delays delays, Stage stage) {
            Histogram micros = delays.microsTo(stage);
            return new Latency(
                    micros.getValueAtPercentile(50) / 1e3,
                    micros.getValueAtPercentile(99) / 1e3,
                    micros.getMaxValue() / 1e3);
        }

        String describe() {
            return String.format(Locale.ROOT, "p50 %6.1f  p99 %6.1f  max %6.1f ms", p50, p99, max);
        }
    }

    record Balance(double placed, double hashed) {}

    /** From the fault until the last agent had fallen back, and until the last had every live transfer assigned. */
    record Failover(
            @Nullable Double fallbackMaxMs, @Nullable Double placedAgainMs) {}

    /** One storm, and the leader's state after it. */
    record Row(
            int storm,
            double p50Ms,
            double p99Ms,
            double maxMs,
            double announcedP99Ms,
            double assignedP99Ms,
            long live,
            long heapAfterGcBytes,
            long storedBytes,
            long snapshotIndex) {
        static Row of(int storm, StormRunner.Result result) {
            Latency latency = Latency.of(result.outcome().delays(), Stage.ANSWERED);
            ControllerStatus leader = result.leader();
            return new Row(
                    storm,
                    latency.p50(),
                    latency.p99(),
                    latency.max(),
                    Latency.of(result.outcome().delays(), Stage.ANNOUNCED).p99(),
                    Latency.of(result.outcome().delays(), Stage.ASSIGNED).p99(),
                    leader.liveTransfers(),
                    leader.heapAfterGcBytes(),
                    leader.storedBytes(),
                    leader.snapshotIndex());
        }

        String describe() {
            return String.format(
                    Locale.ROOT,
                    "storm %3d  %s  (p99 announced %.0f, assigned %.0f)  live %,10d  heap %,5d MB  disk %,5d MB",
                    storm,
                    new Latency(p50Ms, p99Ms, maxMs).describe(),
                    announcedP99Ms,
                    assignedP99Ms,
                    live,
                    heapAfterGcBytes / 1_000_000,
                    storedBytes / 1_000_000);
        }
    }

    static StormReport of(
            int hosts, int spines, int fetches, StormRunner.Result atRest, List<StormRunner.Result> results) {
        Delays all = new Delays();
        List<Row> rows = new ArrayList<>();
        List<String> violations = new ArrayList<>();
        for (StormRunner.Result result : results) {
            all = all.plus(result.outcome().delays());
            judge(result, fetches).forEach(fault -> violations.add("storm " + rows.size() + ": " + fault));
            rows.add(Row.of(rows.size(), result));
        }
        StormRunner.Result last = results.get(results.size() - 1);
        StormOutcome totals = last.outcome();
        return new StormReport(
                hosts,
                fetches,
                lowest(results, StormOutcome::acknowledged),
                lowest(results, StormOutcome::assigned),
                Latency.of(all, Stage.ANSWERED),
                rows.get(0).maxMs(),
                new Balance(
                        highest(results, outcome -> Tally.imbalance(outcome.placedBytes(), spines)),
                        highest(results, outcome -> Tally.imbalance(outcome.hashedBytes(), spines))),
                totals.lapses() - atRest.outcome().lapses(),
                totals.refusals() - atRest.outcome().refusals(),
                last.leader().term() - atRest.leader().term(),
                totals.rulesPeak(),
                totals.ruleOverflows(),
                last.struckNanos()
                        .map(struck -> new Failover(
                                millisSince(struck, totals.lapsedNanos()),
                                millisSince(struck, totals.placedAgainNanos())))
                        .orElse(null),
                violations,
                rows);
    }

    List<String> describe() {
        List<String> lines = new ArrayList<>();
        lines.add(String.format(
                Locale.ROOT, "all storms %s; first storm max %.1f ms", latencyMs.describe(), firstStormMaxMs));
        lines.add(String.format(
                Locale.ROOT,
                "%,d of %,d acknowledged and %,d assigned, at the least",
                acknowledged,
                fetches,
                assigned));
        lines.add(String.format(
                Locale.ROOT,
                "busiest link over the best possible: %.4f placed, %.4f hashed",
                balance.placed(),
                balance.hashed()));
        lines.add(lapses + " lapses, " + refusals + " refusals, " + elections + " elections; fullest table " + rulesPeak
                + " rules, " + ruleOverflows + " overflows");
        if (failover != null) {
            lines.add(String.format(
                    Locale.ROOT,
                    "after the fault: all fell back within %.0f ms, all placed again within %.0f ms",
                    failover.fallbackMaxMs(),
                    failover.placedAgainMs()));
        }
        violations.forEach(violation -> lines.add("VIOLATION " + violation));
        return lines;
    }

    /** Agents never announce an acknowledged transfer again, so one that a leader lost would stay unassigned. */
    private static List<String> judge(StormRunner.Result result, int fetches) {
        StormOutcome outcome = result.outcome();
        List<String> faults = new ArrayList<>();
        if (outcome.acknowledged() != fetches) {
            faults.add(outcome.acknowledged() + " of " + fetches + " fetches were acknowledged");
        }
        if (outcome.liveAssigned() != outcome.live()) {
            faults.add(
                    outcome.liveAssigned() + " of " + outcome.live() + " live transfers have a valid path and pacing");
        }
        if (result.leader().liveTransfers() != outcome.live()) {
            faults.add("the leader holds " + result.leader().liveTransfers() + " transfers, and the agents "
                    + outcome.live());
        }
        if (outcome.malformed() + outcome.ruleOverflows() > 0) {
            faults.add(outcome.malformed() + " malformed assignments and " + outcome.ruleOverflows()
                    + " refused rules so far");
        }
        return faults;
    }

    private static long lowest(List<StormRunner.Result> results, ToLongFunction<StormOutcome> figure) {
        return results.stream()
                .map(StormRunner.Result::outcome)
                .mapToLong(figure)
                .min()
                .orElseThrow();
    }

    private static double highest(List<StormRunner.Result> results, ToDoubleFunction<StormOutcome> figure) {
        return results.stream()
                .map(StormRunner.Result::outcome)
                .mapToDouble(figure)
                .max()
                .orElseThrow();
    }

    private static @Nullable Double millisSince(long fromNanos, @Nullable Long toNanos) {
        return toNanos == null ? null : (toNanos - fromNanos) / 1e6;
    }
}
