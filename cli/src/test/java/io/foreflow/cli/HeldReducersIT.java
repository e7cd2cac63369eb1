package io.foreflow.cli;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.history.History;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.settings.Size;
import io.foreflow.hook.door.HookDoor;
import io.foreflow.hook.door.HookLink;
import io.foreflow.hook.door.HookListener;
import io.foreflow.hook.protocol.Orders;
import io.foreflow.lab.emulator.disk.DiskConfig;
import io.foreflow.lab.emulator.disk.EmulatedDisks;
import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.framework.JobOutcome;
import io.foreflow.lab.harness.framework.hadoop.HadoopInstallation;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.lab.scenario.DiskModel;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.scenario.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A real MapReduce job in a real NodeManager, whose agent misbehaves at the very moments when it holds a reply. */
class HeldReducersIT {
    private static final int TIMEOUT_MILLIS = 15_000;
    private static final Scenario SCENARIO = Scenario.read(Path.of("held.yaml"), """
            cluster: {racks: 1, hosts_per_rack: 1, spines: 1, disks_per_host: 1, reduce_slots: 2}
            jobs: [{name: sort, maps: 2, reducers: 4, shuffle: 60MB}]
            """);

    @AutoClose("shutdownNow")
    private final ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor();

    private final AtomicInteger heldReplies = new AtomicInteger();

    @Test
    void noFetchFailsWhenTheAgentOutstaysTheJobsTimeoutOrFallsSilentOrLeaves() throws Exception {
        try (Sandbox sandbox = Sandbox.open(500_000_000)) {
            HostLayout layout = new HostLayout(sandbox, SCENARIO, "hadoop", 0);
            Rate rate = Rate.parse("1GB/s");
            DiskConfig disk = new DiskConfig(
                    layout.disks(0),
                    new DiskModel(rate, 1, rate, Duration.ZERO),
                    layout.diskReads(0),
                    sandbox.address(),
                    new Size(0));
            HookDoor.Terms terms =
                    new HookDoor.Terms(Duration.ofSeconds(4), Duration.ofSeconds(100), polling(), BadAgent::new);
            try (EmulatedDisks disks =
                            new EmulatedDisks(disk, 0, Optional.empty(), History.NONE, (client, bytes) -> {});
                    HookDoor door = HookDoor.open(layout.hooks(0), terms)) {
                HadoopInstallation hadoop = new HadoopInstallation(
                        sandbox,
                        layout,
                        host -> Map.of(),
                        Map.of(
                                "mapreduce.job.reduce.slowstart.completedmaps", "1",
                                "mapreduce.reduce.shuffle.fetch.retry.enabled", "false",
                                "mapreduce.reduce.shuffle.read.timeout", Integer.toString(TIMEOUT_MILLIS)));
                hadoop.awaitReady();

                JobOutcome job =
                        hadoop.run(Workload.of(SCENARIO).jobs(), name -> {}).get(0);

                assertThat(job.problem()).isEmpty();
                assertThat(job.traffic().fetchesFailed()).isZero();
                assertThat(job.traffic().tasksLost()).isZero();
                assertThat(job.traffic().mapsRerun()).isZero();
                assertThat(heldReplies).hasValueGreaterThanOrEqualTo(3);
            }
        }
    }

    private HookDoor.Loop polling() {
        return new HookDoor.Loop() {
            @Override
            public void execute(Runnable task) {
                loop.execute(task);
            }

            @Override
            public Runnable whileReadable(int descriptor, BooleanSupplier read) {
                Future<?> reads = loop.scheduleWithFixedDelay(
                        () -> {
                            boolean unused = read.getAsBoolean();
                        },
                        0,
                        1,
                        MILLISECONDS);
                return () -> reads.cancel(false);
            }
        };
    }

    private final class BadAgent implements HookListener {
        private final HookLink link;
        private final Future<?> renewals;
        private boolean silent;

        BadAgent(HookLink link) {
            this.link = link;
            renewals = loop.scheduleAtFixedRate(this::renew, 0, 10, MILLISECONDS);
        }

        private void renew() {
            if (!silent) {
                link.orders().renew(true, 0, 0);
            }
        }

        @Override
        public void asked(long stream, int map, boolean held, boolean inLine) {
            if (map == 0 && held) {
                switch (heldReplies.incrementAndGet()) {
                    case 1 -> {
                        link.orders().release(stream, 0);
                        loop.schedule(
                                () -> link.orders().release(stream, Orders.ALL), TIMEOUT_MILLIS + 2000, MILLISECONDS);
                    }
                    case 2 -> silent = true;
                    default -> link.close();
                }
            }
        }

        @Override
        public void ended(long stream) {
            silent = false;
        }

        @Override
        public void closed(String why) {
            renewals.cancel(false);
        }
    }
}
