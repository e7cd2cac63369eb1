package io.foreflow.controller.planner.jobs;

import io.foreflow.wire.AgentReport;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.Saving;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Adds up the time that agents estimate to have saved, as a mean over their hosts. Each run is stored with that sum at its start
 * and its end, so that runs which overlap count once. Safe from any thread.
 */
public final class Savings {
    /** One for each second in which something was saved, for two days. */
    private static final int MOMENTS_MAX = 172_800;

    /** An agent that has not reported for this long is idle or gone, and has no part in the mean. */
    private static final long QUIET_MILLIS = 30_000;

    /** Against unmanaged runs, the estimate has been off by nearly this much; see journal/what-was-saved.md. */
    private static final double DOUBT_FACTOR = 4;

    /**
     * An estimate in seconds, and its range for disks that seek.
     *
     * @param partial it leaves out disks whose reads no device counts
     */
    public record Figure(double seconds, double leastSeconds, double mostSeconds, boolean partial) {
        static Figure of(double estimate, boolean partial) {
            double seconds = Math.max(0, estimate);
            return new Figure(seconds, seconds / DOUBT_FACTOR, seconds * DOUBT_FACTOR, partial);
        }
    }

    private record Heard(long incarnation, double savedSeconds, long millis) {}

    private final Nights nights;
    private final Map<Integer, Heard> byHost = new HashMap<>();
    private final NavigableMap<Long, Double> sumBySecond = new TreeMap<>();
    private Management management = new Management();
    private long sinceMillis;
    /** Of the last report from a host with uncounted disks. */
    private long partialMillis = Long.MIN_VALUE;

    private long countedSecond;
    private long hostsAtWork;
    private double sum;

    public Savings(Nights nights, long nowMillis) {
        this.nights = nights;
        this.sinceMillis = nowMillis;
    }

    /** Other leaders may have counted what agents saved meanwhile. */
    synchronized void beginTerm(long nowMillis) {
        sinceMillis = nowMillis;
        byHost.clear();
        management = new Management();
        hostsAtWork = 0;
        sumBySecond.clear();
        sum = 0;
    }

    public synchronized void take(int host, AgentReport report, long nowMillis) {
        Heard before = byHost.put(host, new Heard(report.getIncarnation(), report.getSavedSeconds(), nowMillis));
        management.take(host, report, nowMillis);
        partialMillis = report.getHasUncountedDisks() ? nowMillis : partialMillis;
        if (countedSecond != nowMillis / 1000) {
            countedSecond = nowMillis / 1000;
            hostsAtWork = byHost.values().stream()
                    .filter(heard -> nowMillis - heard.millis < QUIET_MILLIS)
                    .count();
        } else if (before == null || nowMillis - before.millis >= QUIET_MILLIS) {
            hostsAtWork++;
        }
        if (before != null
                && before.incarnation == report.getIncarnation()
                && before.savedSeconds != report.getSavedSeconds()) {
            sum += (report.getSavedSeconds() - before.savedSeconds) / (double) hostsAtWork;
            sumBySecond.put(nowMillis / 1000, sum);
            if (sumBySecond.size() > MOMENTS_MAX) {
                sumBySecond.pollFirstEntry();
            }
        }
    }

    /** Call it about once a second. The answers of {@code hosts} must not change. */
    public synchronized void setConnected(IntPredicate hosts, long nowMillis) {
        management.setConnected(hosts, nowMillis);
    }

    /** Since tonight began, or since this leader did if that was later. */
    public synchronized Figure tonight(long nowMillis) {
        long startMillis = nights.millisAt(nights.numberAt(nowMillis), 0);
        return Figure.of(sum - sumAt(startMillis), partialMillis >= startMillis);
    }

    /** The run with its saving, if it ended while this leader heard from agents. */
    synchronized JobRun completed(JobRun run) {
        if (run.getEndMillis() < sinceMillis
                || run.getEndMillis() == 0
                || !management.hearsAgents()
                || run.hasSaving()) {
            return run;
        }
        return run.toBuilder()
                .setSaving(Saving.newBuilder()
                        .setSinceMillis(sinceMillis)
                        .setAtStartSeconds(sumAt(run.getStartMillis()))
                        .setAtEndSeconds(sumAt(run.getEndMillis()))
                        .setPartial(partialMillis >= run.getStartMillis())
                        .setUnmanaged(!management.hasManaged(run)))
                .build();
    }

    /** What was saved from the first of these runs' start to the last one's end, as far as leaders saw it. */
    static Figure during(Collection<JobRun> runs) {
        double seconds = runs.stream()
                .filter(JobRun::hasSaving)
                .map(JobRun::getSaving)
                .collect(Collectors.groupingBy(Saving::getSinceMillis))
                .values()
                .stream()
                .mapToDouble(ofTerm -> ofTerm.stream()
                                .mapToDouble(Saving::getAtEndSeconds)
                                .max()
                                .orElseThrow()
                        - ofTerm.stream()
                                .mapToDouble(Saving::getAtStartSeconds)
                                .min()
                                .orElseThrow())
                .sum();
        return Figure.of(seconds, runs.stream().anyMatch(run -> run.getSaving().getPartial()));
    }

    /** Whether one leader heard from agents from the run's start to its end. */
    static boolean isKnownOf(JobRun run) {
        return run.hasSaving() && run.getSaving().getSinceMillis() <= run.getStartMillis();
    }

    private double sumAt(long millis) {
        Map.Entry<Long, Double> then = sumBySecond.floorEntry(millis / 1000);
        if (then != null) {
            return then.getValue();
        }
        return sumBySecond.size() < MOMENTS_MAX ? 0 : sumBySecond.firstEntry().getValue();
    }
}
