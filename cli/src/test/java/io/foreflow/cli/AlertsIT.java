package io.foreflow.cli;

import static io.foreflow.cli.InstalledCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The shipped rules and scrape settings, unchanged but for the targets, under a real Prometheus. */
@Tag("long")
class AlertsIT {
    /** {@link NightAlertsIT} has the others. */
    private final Set<String> seen = new TreeSet<>(NightAlertsIT.ALERTS);

    private Prometheus prometheus;

    @Test
    void eachAlertFiresDuringItsFaultAndClearsAfterIt() throws Exception {
        Prometheus.program();
        try (InstalledCluster cluster = InstalledCluster.withPacedReadAhead()) {
            prometheus = new Prometheus(
                    cluster.sandbox,
                    cluster.certificates,
                    InstalledCluster.NODES.stream().map(cluster::statusOf).toList(),
                    UnaryOperator.identity());
            try {
                await().atMost(PATIENCE)
                        .ignoreExceptions()
                        .until(() ->
                                prometheus.query("sum(up)").at("/0/value/1").asInt() == InstalledCluster.NODES.size());
                awaitFiring();

                // An agent that is short of cores holds nothing.
                cluster.lowerSparksPriority();
                cluster.setDiskRate(1, 0);
                FutureTask<InstalledCluster.Ended> application =
                        new FutureTask<>(() -> cluster.run(1, 200_000_000, "spark.network.timeout=600s"));
                new Thread(application).start();
                cluster.foreflow("certs", "--out", cluster.certificates, "--renew", "agent0", "--days", 20);
                cluster.deliverOwn("agent0");
                Files.delete(cluster.savedRuns);
                awaitFiring(
                        "ForeflowCertificateExpiring",
                        "ForeflowDiskFault",
                        "ForeflowJobSourceFailing",
                        "ForeflowLongHold");
                // The last limit ends the holds, and the service then waits for the disk.
                awaitFiring(
                        "ForeflowCertificateExpiring",
                        "ForeflowDiskFault",
                        "ForeflowJobSourceFailing",
                        "ForeflowShuffleServiceDown");

                Files.createFile(cluster.savedRuns);
                cluster.setDiskRate(1, Long.MAX_VALUE);
                cluster.foreflow("certs", "--out", cluster.certificates, "--renew", "agent0");
                cluster.deliverOwn("agent0");
                assertThat(application.get().failedTasks()).isZero();
                List<String> killed = InstalledCluster.CONTROLLERS.subList(0, 2);
                killed.forEach(node -> cluster.node(node).kill());
                awaitFiring("ForeflowControllerNotReady", "ForeflowNoLeader", "ForeflowNoLease", "ForeflowNodeDown");

                killed.forEach(node -> cluster.node(node).restart());
                awaitFiring();

                cluster.emptyControllers();
                awaitFiring("ForeflowLedgerWentBack");
                assertThat(seen)
                        .containsExactlyInAnyOrderElementsOf(Pattern.compile("alert: (\\w+)")
                                .matcher(Files.readString(Prometheus.SHIPPED.resolve("alerts.yaml")))
                                .results()
                                .map(found -> found.group(1))
                                .toList());
            } finally {
                prometheus.close();
            }
        }
    }

    /** Waits until exactly these fire. */
    private void awaitFiring(String... alerts) {
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThat(prometheus.firing()).containsExactly(alerts));
        seen.addAll(List.of(alerts));
        System.out.println(Instant.now() + " firing: " + List.of(alerts));
    }
}
