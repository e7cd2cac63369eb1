package io.foreflow.controller.raft;

import static io.foreflow.controller.raft.LocalCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.BadInputException;
import io.foreflow.common.net.Network;
import io.foreflow.controller.raft.LocalCluster.Member;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaTest {
    @TempDir
    Path root;

    private LocalCluster cluster(int size) {
        return new LocalCluster(root, size, id -> Network.PLAIN).startAll();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void commitsInOrderAndKeepsItAllThroughARestartOfEveryReplica(int size) {
        try (LocalCluster cluster = cluster(size)) {
            List<Integer> numbers = IntStream.range(0, 500).boxed().toList();
            AtomicInteger acknowledged = new AtomicInteger();
            // On starved cores a leader may lose its majority, and its successor then takes the rest.
            long term = LocalCluster.soon()
                    .ignoreException(CompletionException.class)
                    .until(() -> appendTheRest(cluster.leader(), numbers, acknowledged), ledTerm -> true);

            cluster.close();
            Member next = cluster.startAll().leader();

            assertThat(next.notebook().numbers()).isEqualTo(numbers);
            assertThat(next.notebook().ledTerm()).isGreaterThan(term);
        }
    }

    /** Appends at once all that the leader lacks, and returns its term. */
    private static long appendTheRest(Member leader, List<Integer> numbers, AtomicInteger acknowledged) {
        long term = leader.notebook().ledTerm();
        leader.replica().confirmLeadership(term).join();
        List<Integer> known = List.copyOf(leader.notebook().numbers());
        assertThat(known).hasSizeGreaterThanOrEqualTo(acknowledged.get()).isEqualTo(numbers.subList(0, known.size()));
        CompletableFuture.allOf(numbers.stream()
                        .skip(known.size())
                        .map(number -> leader.replica()
                                .append(term, Notebook.entry(number, 1000))
                                .thenRun(() -> acknowledged.accumulateAndGet(number + 1, Math::max)))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
        assertThat(leader.notebook().numbers()).isEqualTo(numbers);
        leader.replica().confirmLeadership(term).join();
        return term;
    }

    @Test
    void aLeaderWithoutFollowersConfirmsAndCommitsNothing() {
        try (LocalCluster cluster = cluster(3)) {
            Member leader = cluster.leader();
            long term = leader.notebook().ledTerm();
            cluster.stop((leader.id() + 1) % 3);
            cluster.stop((leader.id() + 2) % 3);

            CompletableFuture<Void> confirmed = leader.replica().confirmLeadership(term);
            CompletableFuture<Void> committed = leader.replica().append(term, Notebook.entry(1, 4));

            assertThatThrownBy(confirmed::join).hasCauseInstanceOf(NotLeaderException.class);
            assertThatThrownBy(committed::join).hasCauseInstanceOf(NotLeaderException.class);
            soon().until(() -> leader.notebook().ledTerm() == 0);
        }
    }

    @Test
    void trimsTheLogAndFillsAnEmptyDiskFromASnapshot() {
        try (LocalCluster cluster = cluster(3)) {
            IntStream.range(0, 20).forEach(number -> cluster.commit(number, ReplicatedLog.ENTRY_MAX_BYTES));
            soon().until(() -> !cluster.directory(cluster.leader().id())
                    .resolve("log-1")
                    .toFile()
                    .exists());
            int wiped = cluster.follower();
            cluster.loseDisk(wiped);

            Notebook refilled = cluster.start(wiped).notebook();

            soon().until(() ->
                    refilled.numbers().equals(cluster.leader().notebook().numbers()));
            assertThat(refilled.wasRestored()).isTrue();
            cluster.close();
            assertThat(cluster.startAll().leader().notebook().numbers()).isEqualTo(refilled.numbers());
        }
    }

    @Test
    void aLeaderWithAFullDiskStopsAndAnotherTakesOver() throws IOException {
        try (LocalCluster cluster = cluster(3)) {
            cluster.commit(1, 4);
            Member full = cluster.leader();
            Path ballast = cluster.directory(full.id()).resolve("ballast");
            try (RandomAccessFile sparse = new RandomAccessFile(ballast.toFile(), "rw")) {
                sparse.setLength(2_000_000_000);
            }

            soon().until(() -> {
                cluster.commit(2, 4);
                return full.failure().isDone();
            });
            cluster.commit(3, 4);

            assertThat(full.failure().join()).hasMessageContaining("No space left");
            assertThat(full.replica().status().role()).isEqualTo(ReplicaStatus.Role.FAILED);
            assertThat(cluster.leader().notebook().numbers()).contains(1, 2, 3);
        }
    }

    @Test
    void refusesADirectoryThatIsInUse() {
        try (LocalCluster cluster = cluster(1)) {
            assertThatThrownBy(() -> cluster.start(0))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("in use");
        }
    }
}
