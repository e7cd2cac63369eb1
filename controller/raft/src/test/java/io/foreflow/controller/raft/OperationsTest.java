package io.foreflow.controller.raft;

import static io.foreflow.controller.raft.LocalCluster.soon;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.controller.raft.LocalCluster.Member;
import io.foreflow.controller.raft.ReplicaStatus.Role;
import io.foreflow.controller.raft.command.ReplicaCommand;
import io.foreflow.controller.raft.disk.DiskStorage;
import io.foreflow.controller.raft.net.OperatorClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.RandomAccessFile;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** What an operator does when disks and machines are lost. */
class OperationsTest {
    @TempDir
    Path root;

    private final StringWriter printed = new StringWriter();

    private int replica(String... arguments) {
        return new CommandLine(new ReplicaCommand())
                .registerConverter(Address.class, Address::parse)
                .setOut(new PrintWriter(printed, true))
                .setErr(new PrintWriter(printed, true))
                .execute(arguments);
    }

    private static String option(List<Address> peers) {
        return peers.stream().map(Address::toString).collect(joining(",", "--peers=", ""));
    }

    @Test
    void replacesAReplicaWithANewMachineAndRemembersItAcrossRestarts() {
        try (LocalCluster cluster = new LocalCluster(root, 3, id -> Network.PLAIN).startAll()) {
            cluster.commit(1, 4);
            int gone = cluster.follower();
            int survivor = (gone + 1) % 3;
            cluster.loseDisk(gone);
            List<Address> moved = new ArrayList<>(cluster.addresses());
            moved.set(gone, LocalCluster.freeAddress());
            Member newcomer = cluster.start(gone, moved);

            assertThat(replica("replace", String.valueOf(gone), option(moved))).isZero();

            soon().until(() -> newcomer.notebook().numbers().contains(1));
            cluster.stop(survivor);
            Member withStaleConfiguration = cluster.start(survivor);
            cluster.commit(2, 4);
            soon().until(() -> withStaleConfiguration.notebook().numbers().contains(2));
            assertThat(replica("list", option(moved))).isZero();
            assertThat(printed.toString())
                    .contains("It has caught up", "leader, term")
                    .doesNotContain("no answer");
        }
    }

    @Test
    void listGivesEachReplicaItsOwnNumberWhateverTheOrderOfPeers() {
        try (LocalCluster cluster = new LocalCluster(root, 3, id -> Network.PLAIN).startAll()) {
            List<Address> peers = cluster.addresses();

            replica("list", option(List.of(peers.get(2), peers.get(0), peers.get(1))));

            assertThat(printed.toString())
                    .contains("0  " + peers.get(0), "1  " + peers.get(1), "2  " + peers.get(2))
                    .contains("--peers has it in place 0");
        }
    }

    @Test
    void listSaysWhyAReplicaDoesNotAnswer() {
        assertThat(replica("list", option(List.of(LocalCluster.freeAddress())))).isOne();

        assertThat(printed.toString()).contains("no answer: Connection refused", "give --certs");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void replaceRefusesAListThatNamesAnotherClustersReplica(int mistyped) {
        try (LocalCluster other = new LocalCluster(root.resolve("other"), 3, id -> Network.PLAIN).startAll();
                LocalCluster cluster = new LocalCluster(root, 3, id -> Network.PLAIN).startAll()) {
            List.of(other, cluster).forEach(OperationsTest::awaitNames);
            List<Address> mixed = new ArrayList<>(cluster.addresses());
            mixed.set(mistyped, other.addresses().get(mistyped));

            replica("replace", "2", "--wait=0", option(mixed));

            assertThat(printed.toString())
                    .contains("belong to different clusters")
                    .doesNotContain("now reach");
        }
    }

    /** Every newcomer is moved, whichever number is given. */
    @ParameterizedTest
    @ValueSource(strings = {"1", "2"})
    void replaceRefusesSurvivorsOfAnotherClusterThanTheNewcomerWasStartedFor(String number) {
        try (LocalCluster other = new LocalCluster(root.resolve("other"), 3, id -> Network.PLAIN).startAll();
                LocalCluster cluster = new LocalCluster(root, 3, id -> Network.PLAIN).startAll()) {
            List.of(other, cluster).forEach(OperationsTest::awaitNames);
            cluster.loseDisk(2);
            List<Address> intended = new ArrayList<>(cluster.addresses());
            intended.set(2, new Address("127.0.0.2", intended.get(2).port()));
            cluster.start(2, intended);
            List<Address> mistaken = new ArrayList<>(other.addresses());
            mistaken.set(2, intended.get(2));

            replica("replace", number, "--wait=0", option(mistaken));

            assertThat(printed.toString())
                    .contains("belong to different clusters")
                    .doesNotContain("now reach");
            assertThat(replica("replace", "2", option(intended))).isZero();
        }
    }

    private static void awaitNames(LocalCluster cluster) {
        try (OperatorClient client = new OperatorClient(Network.PLAIN)) {
            cluster.addresses().forEach(address -> soon().until(() -> client.ask(address)
                    .filter(answer -> answer.getStanding().getCluster() != 0)
                    .isPresent()));
        }
    }

    @Test
    void replacesTwoOfFiveAtOnce() {
        try (LocalCluster cluster = new LocalCluster(root, 5, id -> Network.PLAIN).startAll()) {
            List<Address> moved = moveTheLastTwo(cluster);

            assertThat(replica("replace", "3", option(moved))).isZero();
            assertThat(replica("replace", "4", option(moved))).isZero();
        }
    }

    @Test
    void replacingTwoOfFiveSucceedsOnlyOnceBothHaveCaughtUp() {
        try (LocalCluster cluster = new LocalCluster(root, 5, id -> Network.PLAIN).startAll()) {
            List<Address> moved = moveTheLastTwo(cluster);

            // The second newcomer applies nothing while its notebook is held.
            synchronized (cluster.member(4).notebook()) {
                assertThat(replica("replace", "3", "--wait=5", option(moved)))
                        .as(printed::toString)
                        .isOne();
            }

            assertThat(printed.toString()).contains("Replica 4 has not yet caught up");
            assertThat(replica("replace", "4", option(moved))).isZero();
        }
    }

    private static List<Address> moveTheLastTwo(LocalCluster cluster) {
        cluster.commit(1, 4);
        List<Address> moved = new ArrayList<>(cluster.addresses());
        List.of(3, 4).forEach(gone -> moved.set(gone, LocalCluster.freeAddress()));
        soon().until(() -> IntStream.range(0, 3)
                .allMatch(id -> cluster.member(id).notebook().numbers().contains(1)));
        List.of(3, 4).forEach(cluster::loseDisk);
        List.of(3, 4).forEach(gone -> cluster.start(gone, moved));
        return moved;
    }

    @Test
    void aReplacedProcessStopsAndAnEmptiedReplicaLearnsWhereItsSuccessorIs() {
        try (LocalCluster cluster = new LocalCluster(root, 3, id -> Network.PLAIN).startAll()) {
            cluster.commit(1, 4);
            Member replaced = cluster.abandon(2);
            try (Replica stillRunning = replaced.replica()) {
                List<Address> moved = new ArrayList<>(cluster.addresses());
                moved.set(2, LocalCluster.freeAddress());
                cluster.start(2, moved);

                assertThat(replica("replace", "2", option(moved))).isZero();

                soon().until(() -> stillRunning.status().role() == Role.FAILED);
                assertThat(replaced.failure().join()).isInstanceOf(SupersededException.class);
                assertThat(replica("replace", "2", option(cluster.addresses())))
                        .as("it cannot have its place back without a restart")
                        .isNotZero();
                cluster.loseDisk(1);
                Member emptied = cluster.start(1);
                soon().until(() -> emptied.notebook().numbers().contains(1));
            }
        }
    }

    @Test
    void recoverRefusesAUserWhoseFilesTheReplicaCouldNotWrite() throws IOException {
        assumeTrue(System.getProperty("user.name").equals("root"), "only root can give files away");
        try (LocalCluster cluster = new LocalCluster(root, 1, id -> Network.PLAIN).startAll()) {
            cluster.commit(1, 4);
            cluster.close();
            Path log = cluster.directory(0).resolve("log-1");
            Files.setAttribute(log, "unix:uid", 61_100);
            long sizeBytes = Files.size(log);

            assertThat(replica("recover", cluster.directory(0).toString(), "--accept-loss"))
                    .isNotZero();

            assertThat(log).hasSize(sizeBytes);
            assertThat(cluster.directory(0).resolve("log-3")).doesNotExist();
        }
    }

    @Test
    void aClusterThatLostMostDisksWaitsUntilTheLossIsAccepted() {
        try (LocalCluster cluster = new LocalCluster(root, 3, id -> Network.PLAIN).startAll()) {
            cluster.commit(1, 4);
            int survivor = cluster.leader().id();
            cluster.loseDisk((survivor + 1) % 3);
            cluster.loseDisk((survivor + 2) % 3);
            cluster.stop(survivor);
            String directory = cluster.directory(survivor).toString();

            assertThat(replica("recover", directory)).isZero();
            assertThat(printed.toString()).contains("is lost", "Nothing was changed");
            cluster.startAll();
            soon().during(Duration.ofSeconds(1))
                    .until(() -> cluster.member(survivor).replica().status().role() == Role.RECOVERING);
            assertThat(replica("list", option(cluster.addresses()))).isOne();

            cluster.stop(survivor);
            assertThat(replica("recover", directory, "--accept-loss")).isZero();
            cluster.start(survivor);

            assertThat(cluster.leader().notebook().numbers()).contains(1);
            assertThat(cluster.leader().notebook().ledTerm()).isGreaterThan(1_000_000);
        }
    }

    @Test
    void growsFromThreeReplicasToFiveThroughARestart() {
        try (LocalCluster cluster = new LocalCluster(root, 5, id -> Network.PLAIN)) {
            IntStream.range(0, 3)
                    .forEach(id -> cluster.start(id, cluster.addresses().subList(0, 3)));
            cluster.commit(1, 4);
            soon().until(() -> IntStream.range(0, 3)
                    .allMatch(id -> cluster.member(id).notebook().numbers().contains(1)));

            cluster.close();
            cluster.startAll();

            soon().until(() -> cluster.member(4).notebook().numbers().contains(1));
        }
    }

    @Test
    void anEntryTornFromTheLeadersLogComesBackFromTheOthers() throws IOException {
        try (LocalCluster cluster = new LocalCluster(root, 3, id -> Network.PLAIN).startAll()) {
            cluster.commit(1, 1000);
            int torn = cluster.leader().id();
            cluster.stop(torn);
            try (DiskStorage storage = new DiskStorage(cluster.directory(torn), Optional.empty())) {
                storage.recover();
                try (RandomAccessFile file =
                        new RandomAccessFile(storage.logEnd().file().toFile(), "rw")) {
                    file.setLength(storage.logEnd().offset() - 10);
                }
            }

            Member restarted = cluster.start(torn);

            soon().until(() -> restarted.notebook().numbers().contains(1));
        }
    }

    @Test
    void aDirectoryRefusesAnyOtherListOfReplicasUntilTheLossIsAccepted() {
        try (LocalCluster cluster = new LocalCluster(root, 3, id -> Network.PLAIN).startAll()) {
            cluster.commit(1, 4);
            soon().until(() -> cluster.member(0).notebook().numbers().contains(1));
            cluster.close();
            List<Address> alone = cluster.addresses().subList(0, 1);

            assertThatThrownBy(() -> cluster.start(0, alone)).hasMessageContaining("belongs to replica 0 of 3");

            assertThat(replica("recover", cluster.directory(0).toString(), "--accept-loss"))
                    .isZero();
            cluster.start(0, alone);
            assertThat(cluster.leader().notebook().numbers()).contains(1);
            cluster.stop(0);
            assertThatThrownBy(() -> cluster.start(0)).hasMessageContaining("belongs to replica 0 of 1");
        }
    }

    @Test
    void anotherClustersLogNeverReplacesTheMajoritys() throws IOException {
        try (LocalCluster other = new LocalCluster(root.resolve("other"), 3, id -> Network.PLAIN).startAll();
                LocalCluster cluster = new LocalCluster(root, 3, id -> Network.PLAIN).startAll()) {
            other.commit(7, 4);
            cluster.commit(1, 4);
            soon().until(() -> other.member(0).notebook().numbers().contains(7));
            other.close();
            // With a far higher term, it would win any election.
            assertThat(replica("recover", other.directory(0).toString(), "--accept-loss"))
                    .isZero();
            cluster.loseDisk(0);
            Files.move(other.directory(0), cluster.directory(0));

            Member stranger = cluster.start(0);
            soon().during(Duration.ofSeconds(1))
                    .until(() -> stranger.replica().status().role() == Role.RECOVERING);
            cluster.commit(2, 4);
            assertThat(cluster.leader().notebook().numbers()).contains(1, 2).doesNotContain(7);
        }
    }
}
