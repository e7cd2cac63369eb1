package io.foreflow.controller.watch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.status.StatusServer;
import io.foreflow.controller.planner.PlanView;
import io.foreflow.controller.planner.PlanView.LinkView;
import io.foreflow.controller.planner.PlanView.RackView;
import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.controller.planner.jobs.Nights;
import io.foreflow.controller.planner.jobs.RunLog;
import io.foreflow.controller.planner.jobs.Slowdowns;
import io.foreflow.wire.AgentReport;
import io.foreflow.wire.DiskFaultReport;
import io.foreflow.wire.DiskVerdict;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.ShuffleReport;
import io.foreflow.wire.Slowdown;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** From agents' reports and switches' counters to the runs that a leader stores. */
class SlowdownsTest {
    private static final Topology TOPOLOGY =
            Topology.uniform(2, 2, 2, Rate.parse("10Gbit/s"), Rate.parse("10Gbit/s"), 100);

    private final Foresight foresight =
            new Foresight(new RunLog(), Nights.DAYS, List::of, System::currentTimeMillis, Foresight.Learning.AT_ONCE);

    @Test
    void runIsStoredWithTheFaultsOfItsOwnHostsAndRacks() {
        Optional<PlanView> view = Optional.of(planWithUplinkAt(0.25));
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
            watch.reported(reportOf("behind-weak-link").build(), 2);

            await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
                assertThat(slowdownsOf("on-slow-disk"))
                        .containsExactly(Slowdown.newBuilder()
                                .setDisk("/data/1 (sdb) on h0")
                                .setSeconds(75)
                                .build());
                assertThat(slowdownsOf("behind-weak-link"))
                        .extracting(Slowdown::getUplink)
                        .containsExactly("rack1/spine0");
            });
            assertThat(slowdownsOf("on-sound-host")).isEmpty();
        }
    }

    @Test
    void uplinkWhoseEstimateClimbedBackCountsAtItsMeanSpeed() {
        LinkFaults links = new LinkFaults();
        IntStream.rangeClosed(0, 9).forEach(second -> links.take(planWithUplinkAt(0.2), 1000L * second));
        links.take(planWithUplinkAt(0.7), 10_000);
        links.take(planWithUplinkAt(1), 11_000);

        assertThat(links.asSlowdowns(TOPOLOGY, 0)
                        .mapToDouble(Slowdowns.Fault::speedShare)
                        .sum())
                .isCloseTo(0.25, within(0.01));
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

    /** The uplink from rack 1 to spine 0 has that share of its capacity. */
    private static PlanView planWithUplinkAt(double share) {
        LinkView sound = new LinkView(true, 1, 1, 0, 0, 0.5);
        LinkView weak = new LinkView(true, 1, share, 0, 0, 0.5);
        List<RackView> racks = Stream.of(sound, weak)
                .map(up -> new RackView(0, 0, 0, List.of(up, sound), List.of(sound, sound)))
                .toList();
        return new PlanView(0, 0, 0, 0, 0, racks, List.of(), List.of(), List.of(), List.of());
    }
}
