package io.foreflow.controller.core;

import static io.foreflow.controller.core.StoredDirectories.open;
import static io.foreflow.controller.core.StoredDirectories.unzip;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.controller.ledger.Ledger;
import io.foreflow.controller.raft.Replica;
import io.foreflow.controller.raft.ReplicaConfig;
import io.foreflow.controller.raft.command.ReplicaCommand;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.Transfers;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/**
 * Each archive holds replicas' directories as a release left them, and is never made again. All hold the same
 * history. Its snapshot has three hosts' transfers. In the log after it, host 0 announces and ends some more, host 1
 * restarts, and host 2 is given up on.
 */
class StoredFormatsTest {
    @TempDir
    Path directory;

    /** Written by experiments/stored-directories, with packed transfers. There is a run in the snapshot, and one after it. */
    @ParameterizedTest
    @ValueSource(strings = {"9b87c53a", "94778937", "f8a86fc8", "d8f4f864"})
    void aClusterOpensWholeOnEveryReplicaAndAgainAfterThisVersionHasWrittenToIt(String release) throws IOException {
        unzip(release, directory);
        for (int start = 0; start < 2; start++) {
            for (Ledger ledger :
                    open(List.of(directory.resolve("0"), directory.resolve("1"), directory.resolve("2")))) {
                assertHistory(ledger, Fixtures::rounded);
                assertThat(ledger.runs().runs()).map(JobRun::getName).containsExactlyInAnyOrder("été", "report");
            }
        }
    }

    @Test
    void aLoneReplicaOf32c34beOpensWhole() throws IOException {
        unzip("format-1", directory);
        // It does not record that it was alone.
        assertThatThrownBy(() -> open(List.of(directory))).hasMessageContaining("replica recover");
        assertThat(new CommandLine(new ReplicaCommand())
                        .registerConverter(Address.class, Address::parse)
                        .execute("recover", directory.toString(), "--accept-loss"))
                .isZero();

        for (int start = 0; start < 2; start++) {
            assertHistory(open(List.of(directory)).get(0), Fixtures::batch);
        }

        List<Address> three = Collections.nCopies(3, Address.loopback(0));
        assertThatThrownBy(() -> Replica.start(
                        new ReplicaConfig(0, three, directory, Duration.ofMillis(300), Optional.empty()),
                        Network.PLAIN,
                        new Rig(Fixtures::planner, 1).controller,
                        failure -> {}))
                .hasMessageContaining("belongs to replica 0 of 1");
    }

    private static void assertHistory(Ledger ledger, BiFunction<Integer, Integer, Transfers> batches) {
        assertThat(ledger.bookOf(0).incarnation()).isEqualTo(11);
        assertThat(ledger.bookOf(0).transfers().all()).containsExactly(batches.apply(150, 350));
        assertThat(ledger.bookOf(1).incarnation()).isEqualTo(44);
        assertThat(ledger.bookOf(1).transfers().all()).containsExactly(batches.apply(0, 5));
        assertThat(ledger.bookOf(2).transfers().nextSequence()).isEqualTo(70);
        assertThat(ledger.size()).isEqualTo(355);
        assertThat(ledger.loss().atSeconds()).isZero();
    }
}
