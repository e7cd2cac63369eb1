package io.foreflow.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.net.Network;
import io.foreflow.controller.raft.disk.DiskStorage;
import io.foreflow.controller.raft.logic.Positions;
import io.foreflow.wire.replica.Ballot;
import io.foreflow.wire.replica.LogRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another directory takes the place of the one that a replica has opened. */
class LateMountTest {
    @TempDir
    Path root;

    @Test
    void nothingIsWrittenToADirectoryThatWasMountedLate() throws IOException {
        Path path = root.resolve("replica");
        try (DiskStorage storage = new DiskStorage(path, Optional.empty())) {
            storage.recover();
            replace(path);

            LogRecord ballot = LogRecord.newBuilder()
                    .setBallot(Ballot.newBuilder().setTerm(1))
                    .build();
            assertThatThrownBy(storage.write(List.of(ballot))::join).hasMessageContaining("is no longer");
            assertThatThrownBy(storage.saveSnapshot(Positions.of(1, 1), out -> out.write(1))::join)
                    .hasMessageContaining("is no longer");
        }
        assertThat(path.toFile().list()).containsExactly("lock");
    }

    @Test
    void anIdleReplicaEndsSoThatItRestartsOnTheMountedDirectory() throws IOException {
        try (LocalCluster cluster = new LocalCluster(root, 1, id -> Network.PLAIN).startAll()) {
            cluster.commit(1, 4);

            replace(cluster.directory(0));

            LocalCluster.soon().until(cluster.member(0).failure()::isDone);
        }
    }

    private void replace(Path directory) throws IOException {
        Files.move(directory, root.resolve("hidden"));
        Files.createFile(Files.createDirectory(directory).resolve("lock"));
    }
}
