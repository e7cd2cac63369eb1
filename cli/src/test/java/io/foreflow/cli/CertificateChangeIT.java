package io.foreflow.cli;

import static io.foreflow.cli.InstalledCluster.NODES;
import static io.foreflow.cli.InstalledCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The steps of docs/topology.md, under a real Spark application that may retry no fetch. */
@Tag("long")
class CertificateChangeIT {
    @Test
    void replacesEveryCertificateAndTheAuthorityAndShutsOutAHost() throws Exception {
        try (InstalledCluster cluster = new InstalledCluster()) {
            List<Long> processes = processesOf(cluster);
            // So slow that the application outlasts the changes.
            cluster.setDiskRate(1, 200_000);
            FutureTask<InstalledCluster.Ended> application = new FutureTask<>(() -> cluster.run(3, 200_000_000));
            new Thread(application).start();
            await().atMost(PATIENCE).until(() -> servedBytes(cluster) > 0);
            long servedBefore = servedBytes(cluster);

            cluster.foreflow("certs", "--out", cluster.certificates, "--new-authority");
            deliver(cluster, NODES, false);
            cluster.foreflow("certs", "--out", cluster.certificates, "--renew", "all");
            deliver(cluster, NODES, true);
            cluster.foreflow("certs", "--out", cluster.certificates, "--drop-old-authority");
            deliver(cluster, NODES, false);
            cluster.awaitLeases(2);

            cluster.foreflow("certs", "--out", cluster.certificates, "--shut-out", "agent0");
            deliver(cluster, InstalledCluster.CONTROLLERS, false);
            String leader = cluster.awaitLeases(1);
            await().atMost(PATIENCE).untilAsserted(() -> assertThat(
                            cluster.ask(leader, "/api/overview").toString())
                    .contains("Agents not connected: rack0-host0"));
            assertThat(cluster.node(leader).readLog()).contains("CN=agent0 has been shut out");
            cluster.foreflow("certs", "--out", cluster.certificates, "--renew", "agent0");
            deliver(cluster, List.of("agent0"), true);
            cluster.awaitLeases(2);

            assertThat(application.isDone()).isFalse();
            assertThat(servedBytes(cluster)).isGreaterThan(servedBefore);
            cluster.setDiskRate(1, Long.MAX_VALUE);
            assertThat(application.get().failedTasks()).isZero();
            assertThat(processesOf(cluster)).isEqualTo(processes);
            for (String agent : InstalledCluster.AGENTS) {
                assertThat(cluster.ask(agent, "/api/status")
                                .path("fetches_abandoned")
                                .asInt(-1))
                        .isZero();
            }
        }
    }

    /** Controllers pass a dropped authority or a shut-out on, so a node may take up the change before its own file comes. */
    private static void deliver(InstalledCluster cluster, List<String> nodes, boolean own) throws IOException {
        List<Long> atFirst =
                nodes.stream().map(node -> countReloads(cluster, node)).toList();
        for (String node : nodes) {
            long before = own ? countReloads(cluster, node) : atFirst.get(nodes.indexOf(node));
            if (own) {
                cluster.deliverOwn(node);
            } else {
                cluster.deliverAuthority(node);
            }
            await().atMost(PATIENCE).until(() -> countReloads(cluster, node) > before);
        }
    }

    private static long countReloads(InstalledCluster cluster, String node) {
        return cluster.node(node)
                .readLog()
                .lines()
                .filter(line -> line.contains("Using new certificates"))
                .count();
    }

    private static long servedBytes(InstalledCluster cluster) throws IOException {
        return cluster.ask("agent1", "/api/status").path("served_bytes").asLong();
    }

    private static List<Long> processesOf(InstalledCluster cluster) {
        return NODES.stream()
                .flatMap(node -> cluster.node(node).family().stream())
                .map(ProcessHandle::pid)
                .toList();
    }
}
