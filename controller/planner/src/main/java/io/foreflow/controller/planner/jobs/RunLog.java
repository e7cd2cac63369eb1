package io.foreflow.controller.planner.jobs;

import io.foreflow.wire.Forgetting;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The recent runs of jobs. This is all that is stored: dependencies, timings and forecasts are worked out from it. It
 * changes only by {@link #apply}, so replicas that apply the same changes agree. Safe from any thread.
 */
public final class RunLog {
    /** Beyond these the oldest go. */
    private static final int RUNS_MAX = 100_000;

    private static final int FORGETTINGS_MAX = 1000;

    static final Comparator<JobRun> BY_START =
            Comparator.comparingLong(JobRun::getStartMillis).thenComparing(JobRun::getId);

    private final NavigableMap<JobRun, JobRun> runs = new TreeMap<>(BY_START);
    private final List<Forgetting> forgettings = new ArrayList<>();
    private long keepFromMillis;
    private volatile List<JobRun> published = List.of();

    public synchronized void apply(RunLogChange change) {
        keepFromMillis = Math.max(keepFromMillis, change.getKeepFromMillis());
        forgettings.addAll(change.getForgettingsList());
        forgettings.removeIf(forgetting -> forgetting.getUntilMillis() < keepFromMillis);
        forgettings
                .subList(0, Math.max(0, forgettings.size() - FORGETTINGS_MAX))
                .clear();
        if (change.getForgettingsCount() > 0) {
            runs.values().removeIf(run -> !isWanted(run));
        }
        change.getRunsList().stream().filter(this::isWanted).forEach(run -> runs.put(run, run));
        while (runs.size() > RUNS_MAX) {
            keepFromMillis = runs.pollFirstEntry().getKey().getStartMillis() + 1;
        }
        runs.headMap(JobRun.newBuilder().setStartMillis(keepFromMillis).build()).clear();
        published = List.copyOf(runs.values());
    }

    /** The change that makes this log from an empty one. */
    public synchronized RunLogChange snapshot() {
        return RunLogChange.newBuilder()
                .addAllRuns(published)
                .addAllForgettings(forgettings)
                .setKeepFromMillis(keepFromMillis)
                .build();
    }

    public synchronized void restore(RunLogChange snapshot) {
        runs.clear();
        forgettings.clear();
        keepFromMillis = 0;
        apply(snapshot);
    }

    /** In the order of their starts. It is the same list until the log changes. */
    public List<JobRun> runs() {
        return published;
    }

    /** Whether the log would take the run, and lacks it or its end. A failure may only have been assumed. */
    synchronized boolean isNews(JobRun run) {
        JobRun held = runs.get(run);
        return held == null
                ? isWanted(run)
                : held.getEndMillis() != run.getEndMillis() && (held.getEndMillis() == 0 || held.getFailed());
    }

    private boolean isWanted(JobRun run) {
        return run.getStartMillis() >= keepFromMillis
                && forgettings.stream()
                        .noneMatch(forgetting -> run.getStartMillis() <= forgetting.getUntilMillis()
                                && JobNames.matches(forgetting.getPattern(), run));
    }
}
