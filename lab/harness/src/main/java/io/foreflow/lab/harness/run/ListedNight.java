package io.foreflow.lab.harness.run;

import com.google.protobuf.TextFormat;
import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.lab.contract.Script;
import io.foreflow.lab.harness.cluster.LabCluster;
import io.foreflow.lab.harness.cluster.Node;
import io.foreflow.lab.harness.night.NightOutcome;
import io.foreflow.lab.report.LearnedNights;
import io.foreflow.lab.scenario.Job;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.scenario.Workload;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Shows a replayed night to its controllers as a resource manager would, and carries what they learn between runs. */
final class ListedNight {
    /** A leader has listed the last jobs by then, even if one is still being elected. */
    private static final Duration LEARNING_MAX = Foresight.LISTING_PERIOD.multipliedBy(10);

    private final LabCluster cluster;
    private final Map<String, String> idsByName;
    private final String nameSuffix;
    private final long zeroMillis;
    private final Optional<RunLogChange> earlier;
    /** From the learned directory's clock to the wall clock. */
    private final long shiftMillis;

    private List<JobRun> listed = List.of();

    ListedNight(LabCluster cluster, Scenario scenario, Instant zero, Optional<RunLogChange> earlier)
            throws IOException {
        this.cluster = cluster;
        this.earlier = earlier;
        idsByName = Workload.of(scenario).jobs().stream().collect(Collectors.toMap(Job::name, Script::application));
        // The live page shows real bytes, which are not the scenario's.
        nameSuffix = scenario.scale() == 1 ? "" : " [at 1/" + scenario.scale() + " scale]";
        zeroMillis = zero.toEpochMilli();
        shiftMillis = zeroMillis
                - LearnedNights.nextNightMillis(
                        earlier.map(RunLogChange::getRunsList).orElse(List.of()));
        if (earlier.isPresent()) {
            cluster.jobListing().recall(shifted(earlier.get(), shiftMillis));
        }
    }

    void show(NightOutcome outcome) throws IOException {
        listed = Stream.concat(outcome.jobs().stream(), outcome.running().stream())
                .map(job -> LearnedNights.runOf(job, zeroMillis).toBuilder()
                        .setId(idsByName.getOrDefault(job.name(), ""))
                        .setName(job.name() + nameSuffix)
                        .build())
                .toList();
        cluster.jobListing().list(listed);
    }

    /** Once the last job has been shown as ended, and if the run was asked to learn, saves the leader's log of runs. */
    void saveTo(LearnedNights learned) throws IOException {
        if (earlier.isEmpty()) {
            return;
        }
        for (long end = System.nanoTime() + LEARNING_MAX.toNanos(); System.nanoTime() - end < 0; ) {
            for (Node controller : cluster.controllers()) {
                RunLogChange log =
                        TextFormat.parse(cluster.statuses().text(controller, "/api/runs.txt"), RunLogChange.class);
                long ended = log.getRunsList().stream()
                        .filter(run -> run.getStartMillis() >= zeroMillis && run.getEndMillis() != 0)
                        .count();
                if (ended >= listed.size()) {
                    learned.write(shifted(log, -shiftMillis));
                    return;
                }
            }
            LockSupport.parkNanos(Foresight.LISTING_PERIOD.toNanos() / 4);
        }
        System.err.println("foreflow: no leader saw the night end, so nothing was added to --learned");
    }

    private static RunLogChange shifted(RunLogChange log, long millis) {
        RunLogChange.Builder shifted = RunLogChange.newBuilder();
        log.getRunsList()
                .forEach(run -> shifted.addRuns(run.toBuilder()
                        .setStartMillis(run.getStartMillis() + millis)
                        .setEndMillis(run.getEndMillis() == 0 ? 0 : run.getEndMillis() + millis)));
        return shifted.build();
    }
}
