package io.foreflow.controller.planner.jobs;

import io.foreflow.common.model.PodApplication;
import io.foreflow.common.model.Shuffle;
import io.foreflow.wire.AgentReport;
import io.foreflow.wire.JobRun;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Until when agents were managing each job. A host counts only while it is connected, since one that has gone takes nothing back. */
final class Management {
    /** In place of an id. */
    private static final String EVERY_JOB = "";

    /** Of trials, beyond which the one that ended first is forgotten. */
    private static final int JOBS_MAX = 10_000;

    /** By host, as it last reported. An agent to which nothing happens sends no report. */
    private final Map<Integer, List<String>> managedJobs = new HashMap<>();

    private final Object2LongLinkedOpenHashMap<String> untilMillis = new Object2LongLinkedOpenHashMap<>();
    private IntPredicate isConnected = host -> true;

    void take(int host, AgentReport report, long nowMillis) {
        List<String> jobs = report.getTrialCount() == 0
                ? List.of(EVERY_JOB)
                : report.getTrialList().stream().map(Shuffle::listedId).toList();
        renewIfConnected(host, nowMillis);
        managedJobs.put(host, report.getMode().equals("active") ? jobs : List.of());
        renewIfConnected(host, nowMillis);
    }

    void setConnected(IntPredicate hosts, long nowMillis) {
        managedJobs.keySet().forEach(host -> renewIfConnected(host, nowMillis));
        isConnected = hosts;
    }

    boolean hearsAgents() {
        return managedJobs.keySet().stream().anyMatch(isConnected::test);
    }

    boolean hasManaged(JobRun run) {
        return Stream.of(EVERY_JOB, run.getId(), PodApplication.of(run).name())
                .anyMatch(job -> untilMillis.getOrDefault(job, Long.MIN_VALUE) >= run.getStartMillis()
                        || managedJobs.entrySet().stream()
                                .anyMatch(host -> host.getValue().contains(job) && isConnected.test(host.getKey())));
    }

    private void renewIfConnected(int host, long nowMillis) {
        if (isConnected.test(host)) {
            managedJobs.getOrDefault(host, List.of()).forEach(job -> untilMillis.putAndMoveToLast(job, nowMillis));
        }
        while (untilMillis.size() > JOBS_MAX) {
            untilMillis.removeFirstLong();
        }
    }
}
