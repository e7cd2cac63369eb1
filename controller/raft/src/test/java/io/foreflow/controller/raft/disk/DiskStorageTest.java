package io.foreflow.controller.raft.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Size;
import io.foreflow.controller.raft.ReplicaConfig;
import io.foreflow.controller.raft.logic.Positions;
import io.foreflow.controller.raft.logic.StoredState;
import io.foreflow.wire.replica.Ballot;
import io.foreflow.wire.replica.Entry;
import io.foreflow.wire.replica.LogRecord;
import io.foreflow.wire.replica.Move;
import io.foreflow.wire.replica.Piece;
import io.foreflow.wire.replica.PieceRequest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskStorageTest {
    // Written by the first release. Every later one must read them.
    private static final String LOG_FORMAT_1 =
            "46464c470000000100000000000000011e523bbef47ce18f000000002e188a9b00000006b014ec2f"
                    + "0a0408031002000000064c2165f71204080110010000000c780cdedc120a080110021a04766f6964"
                    + "00000002ba99012d18020000000cfac94cc4120a080310021a046b65707400000000000000000000";
    private static final String SNAPSHOT_FORMAT_1 = "4646534e000000010000000100000000000000017aefde797374617465";

    @TempDir
    Path path;

    private DiskStorage open(String name) {
        return new DiskStorage(path.resolve(name), Optional.empty());
    }

    private static LogRecord entry(int term, int index) {
        return LogRecord.newBuilder()
                .setEntry(Entry.newBuilder().setTerm(term).setIndex(index))
                .build();
    }

    @Test
    void readsFormatOne() throws IOException {
        try (DiskStorage storage = open(".")) {
            Files.write(path.resolve("log-1"), HexFormat.of().parseHex(LOG_FORMAT_1));
            Files.write(path.resolve("snapshot-1"), HexFormat.of().parseHex(SNAPSHOT_FORMAT_1));

            StoredState stored = storage.recover();

            assertThat(stored.term()).isEqualTo(3);
            assertThat(stored.ballot().orElseThrow().getVotedFor()).isEqualTo(2);
            assertThat(stored.snapshot()).isEqualTo(Positions.of(1, 1));
            assertThat(stored.entries())
                    .map(entry -> entry.getData().toStringUtf8())
                    .containsExactly("kept");
            try (InputStream in = storage.openSnapshot(1)) {
                assertThat(new String(in.readAllBytes(), UTF_8)).isEqualTo("state");
            }
        }
    }

    /** A backup that has just been restored is in the page cache alone, and later entries are of no use without it. */
    @Test
    void allThatAStartHasReadIsSyncedBeforeAnEntryCountsAsStored() throws IOException {
        Files.write(path.resolve("log-1"), HexFormat.of().parseHex(LOG_FORMAT_1));
        Files.write(path.resolve("snapshot-1"), HexFormat.of().parseHex(SNAPSHOT_FORMAT_1));
        startAndWrite("1GB", entry(3, 3));

        Path syncs = path.resolve("syncs.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            startAndWrite("1GB", entry(3, 4));
            recording.dump(syncs);
        }

        assertThat(RecordingFile.readAllEvents(syncs))
                .map(sync -> Path.of(sync.getString("path")))
                .contains(
                        path.resolve("snapshot-1"),
                        path.resolve("log-1"),
                        path.resolve("log-2"),
                        path.resolve("log-3"),
                        path);
    }

    private void startAndWrite(String quota, LogRecord record) {
        try (DiskStorage storage = new DiskStorage(path, Optional.of(Size.parse(quota)))) {
            storage.recover();
            storage.write(List.of(record)).join();
        }
    }

    @Test
    void restartsAloneDoNotFillAQuota() {
        for (int start = 1; start <= 5; start++) {
            startAndWrite("40MB", entry(1, start));
        }

        try (DiskStorage storage = open(".")) {
            assertThat(storage.recover().entries()).hasSize(5);
        }
    }

    @Test
    void sparesGoBeforeAQuotaIsJudgedUsedUp() throws IOException {
        Files.write(path.resolve("spare-1"), new byte[2_000_000]);

        startAndWrite("1MB", entry(1, 1));

        assertThat(path.resolve("spare-1")).doesNotExist();
    }

    @Test
    void snapshotsThatADeadProcessHadBegunDoNotFillAQuota() throws IOException {
        Files.write(path.resolve("snapshot.draft"), new byte[2_000_000]);
        Files.write(path.resolve("snapshot.fetched"), new byte[2_000_000]);

        startAndWrite("1MB", entry(1, 1));

        assertThat(path).isDirectoryNotContaining("glob:**/snapshot*");
    }

    @Test
    void aDirectoryThatDiedBetweenASnapshotAndItsTrimStartsOverItsQuota() {
        try (DiskStorage storage = open(".")) {
            storage.saveSnapshot(Positions.of(1, 1), out -> out.write(new byte[2_000_000]))
                    .join();
            storage.saveSnapshot(Positions.of(1, 2), out -> out.write(1)).join();
        }

        try (DiskStorage storage = new DiskStorage(path, Optional.of(Size.parse("1MB")))) {
            storage.recover();
            storage.write(List.of(entry(1, 3))).join();
            storage.trim(2).join();

            assertThatThrownBy(storage.write(List.of(entry(1, 4)))::join)
                    .as("the quota holds again after the trim")
                    .hasMessageContaining("No space left");
        }
    }

    @Test
    void anEarlierReleasesMoveGoesIntoTheBallot() throws IOException {
        Files.write(path.resolve("log-1"), HexFormat.of().parseHex(LOG_FORMAT_1));
        Files.writeString(path.resolve("moved-2"), "old:7601\nnew:7601\n");
        try (DiskStorage storage = open(".")) {
            Ballot ballot = storage.recover().ballot().orElseThrow();
            assertThat(path.resolve("moved-2")).exists();
            storage.write(List.of(LogRecord.newBuilder().setBallot(ballot).build()))
                    .join();
        }

        assertThat(path.resolve("moved-2")).doesNotExist();
        try (DiskStorage storage = open(".")) {
            assertThat(storage.recover().ballot().orElseThrow().getMember().getMovesList())
                    .containsExactly(Move.newBuilder()
                            .setReplica(2)
                            .setNumber(1)
                            .addFormer("old:7601")
                            .setAddress("new:7601")
                            .build());
        }
    }

    @Test
    void refusesALaterFormat() throws IOException {
        try (DiskStorage storage = open(".")) {
            byte[] snapshot = HexFormat.of().parseHex(SNAPSHOT_FORMAT_1);
            snapshot[7] = 2;
            Files.write(path.resolve("snapshot-1"), snapshot);

            assertThatThrownBy(storage::recover)
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("format 2");
        }
    }

    @Test
    void aDirectoryThatCannotBeOpenedOrReadIsAFaultThatMayPass() throws IOException {
        Files.createDirectories(path.resolve("unopenable/lock"));
        Files.createDirectories(path.resolve("unreadable/log-1"));

        for (String name : List.of("unopenable", "unreadable")) {
            assertThatThrownBy(() -> {
                        try (DiskStorage storage = open(name)) {
                            storage.recover();
                        }
                    })
                    .hasMessageNotContaining("empty it")
                    .isInstanceOfSatisfying(BadInputException.class, fault -> assertThat(fault.exitStatus())
                            .isOne());
        }
    }

    @Test
    void settingsCanBeCheckedAgainstADirectoryThatIsInUse() {
        Function<Integer, ReplicaConfig> oneOf = count -> new ReplicaConfig(
                0,
                Collections.nCopies(count, Address.loopback(1)),
                path.resolve("trial"),
                Duration.ofSeconds(1),
                Optional.empty());
        oneOf.apply(3).checkDirectory();
        assertThat(path.resolve("trial")).doesNotExist();

        try (DiskStorage storage = open("trial")) {
            storage.recover();
            storage.prepare();
            LogRecord.Builder ballot = LogRecord.newBuilder();
            ballot.getBallotBuilder().getMemberBuilder().setReplicaCount(1);
            storage.write(List.of(ballot.build())).join();

            oneOf.apply(1).checkDirectory();
            assertThatThrownBy(oneOf.apply(3)::checkDirectory).hasMessageContaining("After a trial");
        }
    }

    @Test
    void aSnapshotOverrulesALogThatDisagreesWithIt() {
        List<LogRecord> log = List.of(entry(1, 1), entry(1, 2), entry(1, 3));

        assertThat(StoredState.replay(Positions.of(1, 2), log).last()).isEqualTo(Positions.of(1, 3));
        assertThat(StoredState.replay(Positions.of(2, 2), log).last()).isEqualTo(Positions.of(2, 2));
        assertThat(StoredState.replay(Positions.of(2, 9), log).last()).isEqualTo(Positions.of(2, 9));
        assertThatThrownBy(() -> StoredState.replay(Positions.START, log.subList(1, 3)))
                .hasMessageContaining("missing");
    }

    @Test
    void copiesASnapshotInPiecesAndNoticesADamagedOne() throws IOException {
        byte[] state = new byte[2_500_000];
        new Random(1).nextBytes(state);
        try (DiskStorage from = open("from");
                DiskStorage to = open("to")) {
            from.saveSnapshot(Positions.of(2, 9), out -> out.write(state)).join();

            assertThat(copy(from, to, true)).isFalse();
            assertThat(to.recover().snapshot()).isEqualTo(Positions.START);
            assertThat(copy(from, to, false)).isTrue();
            try (InputStream in = to.openSnapshot(9)) {
                assertThat(in).hasBinaryContent(state);
            }
        }
    }

    private static boolean copy(DiskStorage from, DiskStorage to, boolean damage) {
        for (long offset = 0; ; ) {
            Piece piece = from.readPiece(PieceRequest.newBuilder()
                            .setIndex(9)
                            .setOffset(offset)
                            .build())
                    .join()
                    .orElseThrow();
            offset += piece.getData().size();
            if (piece.getLast()) {
                ByteString data = damage ? piece.getData().substring(1) : piece.getData();
                return to.writePiece(piece.toBuilder().setData(data).build()).join();
            }
            to.writePiece(piece).join();
        }
    }
}
