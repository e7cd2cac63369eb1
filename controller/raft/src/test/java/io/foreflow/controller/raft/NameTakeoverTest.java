package io.foreflow.controller.raft;

import static io.foreflow.controller.raft.LocalCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.controller.raft.LocalCluster.Member;
import io.foreflow.controller.raft.command.ReplicaCommand;
import io.foreflow.controller.raft.net.OperatorClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A new machine takes over the host name of one that still runs. Only a JVM of its own can be given other names. */
class NameTakeoverTest {
    @Test
    void theNewcomerJoinsAndTheOldMachineIsShutOut(@TempDir Path root) throws Exception {
        play(root, NameTakeoverTest.class);
    }

    @Test
    void aMoveToAnIpAddressDoesNotOutliveTheNamesArrivalThere(@TempDir Path root) throws Exception {
        play(root, AfterAMove.class);
    }

    @Test
    void replacePassesOverANameOfTheNewcomersThatTheOperatorCannotLookUp(@TempDir Path root) throws Exception {
        play(root, WithAnUnknownName.class);
    }

    private static void play(Path root, Class<?> story) throws Exception {
        pointName(root, "127.0.0.1");
        Path output = root.resolve("output");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djdk.net.hosts.file=" + root.resolve("hosts"),
                        "-Dsun.net.inetaddr.ttl=0",
                        "-cp",
                        System.getProperty("java.class.path"),
                        story.getName(),
                        root.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(process.waitFor(5, TimeUnit.MINUTES) && process.exitValue() == 0)
                    .as(() -> contentOf(output.toFile()))
                    .isTrue();
        } finally {
            process.destroyForcibly();
        }
    }

    public static void main(String[] arguments) throws IOException {
        Path root = Path.of(arguments[0]);
        try (LocalCluster cluster = new LocalCluster(root, 3, id -> Network.PLAIN)) {
            List<Address> peers = startWithName(cluster);

            Member old = cluster.abandon(2);
            try (Replica stillRunning = old.replica()) {
                pointName(root, "127.0.0.2");
                Member newcomer = cluster.start(2, peers);

                soon().until(() -> newcomer.notebook().numbers().contains(1));
                soon().until(() -> stillRunning.status().role() == ReplicaStatus.Role.FAILED);
                assertThat(old.failure().join()).isInstanceOf(SupersededException.class);
            }
        }
    }

    /** The operator gives the first newcomer's IP address, because its name lags. The second only takes over the name. */
    static final class AfterAMove {
        public static void main(String[] arguments) throws IOException {
            Path root = Path.of(arguments[0]);
            try (LocalCluster cluster = new LocalCluster(root, 3, id -> Network.PLAIN);
                    OperatorClient operator = new OperatorClient(Network.PLAIN)) {
                List<Address> peers = startWithName(cluster);
                Address second = new Address("127.0.0.2", peers.get(2).port());
                cluster.loseDisk(2);
                Member first = cluster.start(2, List.of(peers.get(0), peers.get(1), second));
                for (int id : List.of(0, 1)) {
                    soon().until(() ->
                            operator.tellOfMove(peers.get(id), 2, second).isPresent());
                }
                soon().until(() -> first.notebook().numbers().contains(1));

                pointName(root, second.host());
                String dialsName = "Replica 2 has moved from " + second + " to " + peers.get(2);
                soon().until(() -> Files.readAllLines(root.resolve("output")).stream()
                                .filter(line -> line.contains(dialsName))
                                .count()
                        == 2);
                cluster.commit(2, 4);
                soon().until(() -> List.of(0, 1).stream()
                        .allMatch(id -> cluster.member(id).notebook().numbers().contains(2)));

                // After a restart, only what was stored can say that the name has been there.
                List.of(0, 1).forEach(cluster::stop);
                cluster.loseDisk(2);
                pointName(root, "127.0.0.3");
                List.of(0, 1).forEach(id -> cluster.start(id, peers));
                Member next = cluster.start(2, peers);
                soon().until(() -> next.notebook().numbers().contains(1));
            }
        }
    }

    /** The name is withdrawn once the replicas have started, and the operator gives IP addresses. */
    static final class WithAnUnknownName {
        public static void main(String[] arguments) throws IOException {
            Path root = Path.of(arguments[0]);
            try (LocalCluster cluster = new LocalCluster(root, 3, id -> Network.PLAIN)) {
                List<Address> peers = startWithName(cluster);
                cluster.loseDisk(1);
                peers.set(1, LocalCluster.freeAddress());
                cluster.start(1, peers);
                Files.writeString(root.resolve("hosts"), "127.0.0.1 localhost\n");
                String typed = peers.get(0) + "," + peers.get(1) + ","
                        + cluster.addresses().get(2);

                new CommandLine(new ReplicaCommand())
                        .registerConverter(Address.class, Address::parse)
                        .execute("replace", "1", "--wait=0", "--peers", typed);

                assertThat(root.resolve("output")).content().contains("The others now reach replica 1");
            }
        }
    }

    private static List<Address> startWithName(LocalCluster cluster) {
        List<Address> peers = new ArrayList<>(cluster.addresses());
        peers.set(2, new Address("moving.test", peers.get(2).port()));
        List.of(0, 1, 2).forEach(id -> cluster.start(id, peers));
        cluster.commit(1, 4);
        soon().until(() -> List.of(0, 1, 2).stream()
                .allMatch(id -> cluster.member(id).notebook().numbers().contains(1)));
        return peers;
    }

    private static void pointName(Path root, String address) throws IOException {
        Path next = Files.writeString(root.resolve("hosts.next"), "127.0.0.1 localhost\n" + address + " moving.test\n");
        Files.move(next, root.resolve("hosts"), StandardCopyOption.ATOMIC_MOVE);
    }
}
