package io.foreflow.controller.planner.jobs;

import io.foreflow.common.model.Shuffle;
import io.foreflow.common.status.Spells;
import io.foreflow.wire.AgentReport;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.ShuffleReport;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.Objects;
import java.util.stream.Stream;

/** For how long each job had a fetch open, by the reports that {@code explain} goes by too. Safe from any thread. */
final class FetchTimes {
    /** Beyond it, the job that was reported longest ago is forgotten. */
    private static final int JOBS_MAX = 10_000;

    private static final int SPELLS_MAX = 256;

    private final Object2ObjectLinkedOpenHashMap<String, Spells> byJob = new Object2ObjectLinkedOpenHashMap<>();

    synchronized void take(AgentReport report, long nowMillis) {
        for (ShuffleReport shuffle : Stream.concat(
                        report.getInheritedList().stream(), report.getShufflesList().stream())
                .toList()) {
            String job = Shuffle.listedId(Shuffle.applicationOf(shuffle.getName()));
            Spells spells = Objects.requireNonNullElseGet(byJob.get(job), () -> new Spells(SPELLS_MAX));
            // A service's log tells only when fetches have ended.
            if (shuffle.getWaits().getUntimedBytes() == 0) {
                spells.addFetches(shuffle, nowMillis);
            }
            byJob.putAndMoveToLast(job, spells);
            if (byJob.size() > JOBS_MAX) {
                byJob.removeFirst();
            }
        }
    }

    /** The run with that time, if it has ended and agents have told of it. */
    synchronized JobRun completed(JobRun run, boolean sharesId) {
        Spells spells = byJob.get(run.getId());
        if (spells == null || run.getEndMillis() == 0 || run.hasFetchingSeconds()) {
            return run;
        }
        // A run's times are by another machine's clock, so they bound only what could be another run's.
        double seconds = sharesId ? spells.secondsWithin(run.getStartMillis(), run.getEndMillis()) : spells.seconds();
        return run.toBuilder().setFetchingSeconds((float) seconds).build();
    }
}
