package io.foreflow.controller.watch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.NodeId.Role;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.status.StatusServer;
import io.foreflow.controller.planner.ClusterPlanner;
import io.foreflow.controller.planner.PlanView;
import io.foreflow.controller.planner.Planner;
import io.foreflow.controller.planner.PlannerSettings;
import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.controller.planner.jobs.Nights;
import io.foreflow.controller.planner.jobs.RunLog;
import io.foreflow.wire.AgentReport;
import io.foreflow.wire.Counters;
import io.foreflow.wire.DiskFaultReport;
import io.foreflow.wire.DiskVerdict;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.PortCounters;
import io.foreflow.wire.ShuffleReport;
import io.foreflow.wire.Slowdown;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** From agents' reports and switches' counters to the runs that a leader stores. */
class SlowdownsTest {
    private static final Topology TOPOLOGY =
            Topology.uniform(2, 2, 2, Rate.parse("10Gbit/s"), Rate.parse("10Gbit/s"), 100);

    private final Foresight foresight =
            new Foresight(new RunLog(), Nights.DAYS, List::of, System::currentTimeMillis, Foresight.Learning.AT_ONCE);

    @Test
    void runIsStoredWithTheFaultsOfItsOwnHostsAndRacks() {
        Optional<PlanView> view = Optional.of(planWithADeadUplinkOfRackOne());
        try (StatusServer server = new StatusServer();
                Watch watch = new Watch(
                        server,
                        TOPOLOGY,
                        new PageSettings(List.of()),
                        id -> "",
                        foresight,
                        () -> CompletableFuture.completedFuture(view))) {
            watch.reported(
                    reportOf("on-slow-disk")
                            .addDiskFaults(DiskFaultReport.newBuilder()
                                    .setPath("/data/1")
                                    .setDevice("sdb")
                                    .setVerdict(DiskVerdict.DISK_SLOW)
                                    .setSpeedShare(0.25f)
                                    .setBeganAgeMillis(3_600_000))
                            .build(),
                    0);
            watch.reported(reportOf("on-sound-host").build(), 1);
            watch.reported(reportOf("behind-dead-link").build(), 2);

            await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
                assertThat(slowdownsOf("on-slow-disk"))
                        .containsExactly(Slowdown.newBuilder()
                                .setDisk("/data/1 (sdb) on h0")
                                .setSeconds(75)
                                .build());
                assertThat(slowdownsOf("behind-dead-link"))
                        .extracting(Slowdown::getUplink)
                        .containsExactly("rack1/spine0");
            });
            assertThat(slowdownsOf("on-sound-host")).isEmpty();
        }
    }

    /** Of a run of 100 s that has just ended. */
    private List<Slowdown> slowdownsOf(String id) {
        long nowMillis = System.currentTimeMillis();
        JobRun run = JobRun.newBuilder()
                .setId(id)
                .setStartMillis(nowMillis - 100_000)
                .setEndMillis(nowMillis)
                .build();
        return foresight.newsIn(List.of(run)).orElseThrow().getRuns(0).getSlowdownsList();
    }

    private static AgentReport.Builder reportOf(String job) {
        return AgentReport.newBuilder()
                .addShuffles(ShuffleReport.newBuilder()
                        .setName(job + "/0")
                        .setWrittenBytes(1000)
                        .setOutputs(1));
    }

    private static PlanView planWithADeadUplinkOfRackOne() {
        Planner planner = new ClusterPlanner(PlannerSettings.DEFAULT, TOPOLOGY);
        IntStream.range(0, 4).forEach(host -> planner.joined(new NodeId(Role.AGENT, host), 0));
        NodeId spine = new NodeId(Role.SPINE, 0);
        planner.joined(spine, 0);
        for (long second = 0; second < 2; second++) {
            planner.counted(
                    spine,
                    Counters.newBuilder()
                            .setSampledNanos(second * 1_000_000_000)
                            .addPorts(PortCounters.newBuilder().setUp(true))
                            .addPorts(PortCounters.newBuilder().setUp(false))
                            .build(),
                    0);
        }
        return planner.view(0);
    }
}
