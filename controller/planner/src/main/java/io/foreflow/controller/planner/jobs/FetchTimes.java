package io.foreflow.controller.planner.jobs;

import io.foreflow.common.model.Shuffle;
import io.foreflow.common.status.Intervals;
import io.foreflow.wire.AgentReport;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.ShuffleReport;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** For how long each job had a fetch open, by the reports that {@code explain} goes by too. Safe from any thread. */
final class FetchTimes {
    /** Beyond it, the job that was reported longest ago is forgotten. */
    private static final int JOBS_MAX = 10_000;

    private static final int INTERVALS_MAX = 256;
    /** Reports that are sent again date the same fetches a little differently. */
    private static final double NOTABLE_SECONDS = 0.25;

    private final Object2ObjectLinkedOpenHashMap<String, Intervals> byJob = new Object2ObjectLinkedOpenHashMap<>();

    /** Those that it heard of before any figure was stored. */
    private final Set<String> ownJobs = new HashSet<>();

    /** Those of which the log may know less. */
    private final Set<String> toldOfJobs = new LinkedHashSet<>();

    private final RunLog log;
    /** How far the time of day is ahead of the intervals' clock. */
    private long aheadMillis;

    FetchTimes(RunLog log) {
        this.log = log;
    }

    synchronized void take(AgentReport report, long steadyMillis, long nowMillis) {
        aheadMillis = nowMillis - steadyMillis;
        for (ShuffleReport shuffle : Stream.concat(
                        report.getInheritedList().stream(), report.getShufflesList().stream())
                .toList()) {
            String job = log.idOf(Shuffle.applicationOf(shuffle.getName()));
            Intervals intervals =
                    Objects.requireNonNullElseGet(byJob.get(job), () -> Intervals.keepingSum(INTERVALS_MAX));
            // A service's log tells only when fetches have ended.
            if (shuffle.getWaits().getUntimedBytes() == 0) {
                intervals.addFetches(shuffle, steadyMillis);
            }
            if (!ownJobs.contains(job)
                    && log.find(job).filter(JobRun::hasFetchingSeconds).isEmpty()) {
                ownJobs.add(job);
            }
            byJob.putAndMoveToLast(job, intervals);
            toldOfJobs.add(job);
            if (byJob.size() > JOBS_MAX) {
                ownJobs.remove(byJob.firstKey());
                toldOfJobs.remove(byJob.firstKey());
                byJob.removeFirst();
            }
        }
    }

    /** The run with that time, if it has ended and agents have told of more than it has. */
    synchronized JobRun completed(JobRun run) {
        Intervals intervals = byJob.get(run.getId());
        if (intervals == null || run.getEndMillis() == 0) {
            return run;
        }
        if (run.hasFetchingSeconds() && !ownJobs.contains(run.getId())) {
            // An earlier leader heard it in more detail.
            return run;
        }
        // A run's times are by another machine's clock, so they bound only what could be another run's.
        double seconds = log.reusedMillis(run.getId()) == Long.MIN_VALUE
                ? intervals.seconds()
                : intervals.secondsWithin(run.getStartMillis() - aheadMillis, run.getEndMillis() - aheadMillis);
        return run.hasFetchingSeconds() && seconds < run.getFetchingSeconds() + NOTABLE_SECONDS
                ? run
                : run.toBuilder().setFetchingSeconds((float) seconds).build();
    }

    private boolean hasMoreOf(JobRun run) {
        return completed(run).getFetchingSeconds() > run.getFetchingSeconds();
    }

    /** The stored runs of which agents have since told more, as one does that reports seldom or was cut off. */
    synchronized List<JobRun> outdated() {
        toldOfJobs.removeIf(id -> log.find(id).filter(this::hasMoreOf).isEmpty());
        return toldOfJobs.stream().flatMap(id -> log.find(id).stream()).toList();
    }
}
