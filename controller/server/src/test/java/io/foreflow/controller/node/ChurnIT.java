package io.foreflow.controller.node;

import static io.foreflow.controller.node.JoinedCluster.patiently;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.core.Lapses;
import io.foreflow.controller.node.JoinedCluster.Host;
import io.foreflow.controller.raft.Replica;
import io.foreflow.controller.raft.ReplicaConfig;
import io.foreflow.lab.fixtures.WithheldTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

/** It is an IT so that it gets a JVM of its own. See the options in pom.xml. */
@Tag("timed")
class ChurnIT {
    private static final int FIRST_HOSTS = 10;
    private static final int NEW_HOSTS = 100;

    @Test
    void aHundredHostsJoinAndAThirdOfThemVanishAndNoOtherLosesItsLease(@TempDir(factory = InMemory.class) Path logs)
            throws Exception {
        // Compiling for 113 nodes takes a whole core for as long as a churn lasts, and a small machine has none to
        // spare.
        if (Runtime.getRuntime().availableProcessors() < 4) {
            churn(Files.createDirectory(logs.resolve("first")), (hosts, machine) -> {});
        }
        churn(logs, ChurnIT::assertKeptTheirLeases);
    }

    /** Nothing else may write much to that disk meanwhile. Run alone, it checks a cold JVM on any machine. */
    @Test
    @Tag("long")
    void churnCostsNoOtherHostItsLeaseWhenEveryCommitWaitsForARealDisk(@TempDir Path logs) throws Exception {
        churn(logs, ChurnIT::assertKeptTheirLeases);
    }

    private static void assertKeptTheirLeases(List<Host> hosts, WithheldTime machine) {
        assertThat(hosts).allMatch(host -> host.client.status().transfers().acknowledged() > 0, "was acknowledged");
        Lapses.assertOnlyCausedBy(
                machine, hosts.stream().map(host -> host.lapses).toList());
    }

    private static void churn(Path logs, BiConsumer<List<Host>, WithheldTime> check) throws Exception {
        ScheduledExecutorService night = Executors.newSingleThreadScheduledExecutor();
        try (WithheldTime withheld = Lapses.watchMachine();
                JoinedCluster cluster = new JoinedCluster(3)) {
            cluster.logs = (config, network, machine, onFailure) ->
                    Replica.start(movedTo(logs, config), network, machine, onFailure);
            cluster.start("retire_after: 8s");
            List<Host> serving = new CopyOnWriteArrayList<>();
            for (int i = 0; i < FIRST_HOSTS; i++) {
                serving.add(cluster.join("first" + i).leased());
            }
            night.scheduleWithFixedDelay(() -> serving.forEach(Host::work), 0, 500, TimeUnit.MILLISECONDS);
            for (int i = 0; i < NEW_HOSTS; i++) {
                serving.add(cluster.join("new" + i, "token: token.pem, name: new%d, rack: r%d".formatted(i, i / 20))
                        .leased());
                if (i % 3 == 2) {
                    serving.remove(serving.size() - 3).vanish();
                }
            }

            assertThat(serving).hasSize(FIRST_HOSTS + NEW_HOSTS - NEW_HOSTS / 3);
            List<Integer> numbers = serving.stream().map(host -> host.number).toList();
            for (Host host : serving) {
                patiently()
                        .pollDelay(Duration.ZERO)
                        .until(() -> host.topology.serving().boxed().toList(), numbers::equals);
            }
            check.accept(serving, withheld);
        } finally {
            night.shutdownNow();
        }
    }

    private static ReplicaConfig movedTo(Path logs, ReplicaConfig config) {
        return new ReplicaConfig(
                config.id(),
                config.peers(),
                logs.resolve("replica" + config.id()),
                config.electionTimeout(),
                config.quota());
    }

    /** On the machine's one disk, whatever else is written can hold a commit up for longer than a lease. */
    static final class InMemory implements TempDirFactory {
        private static final Path MEMORY = Path.of("/dev/shm");

        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test) throws IOException {
            return MEMORY.toFile().getUsableSpace() > 200_000_000
                    ? Files.createTempDirectory(MEMORY, "churn")
                    : Files.createTempDirectory("churn");
        }
    }
}
