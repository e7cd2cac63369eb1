package io.foreflow.controller.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.history.History;
import io.foreflow.controller.core.Fixtures;
import io.foreflow.controller.raft.StateMachine;
import io.foreflow.controller.raft.StateMachine.Snapshot;
import io.foreflow.wire.Change;
import io.foreflow.wire.Forgetting;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.LedgerEntry;
import io.foreflow.wire.Report;
import io.foreflow.wire.RunLogChange;
import io.foreflow.wire.SnapshotHeader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class LedgerTest {
    private final Ledger ledger = new Ledger(History.NONE);

    @Test
    void runsOfJobsAreInEntriesAndSnapshots() throws IOException {
        JobRun run = JobRun.newBuilder()
                .setId("app-1")
                .setName("été")
                .setStartMillis(5)
                .build();
        post(RunLogChange.newBuilder().addRuns(run));
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        ledger.snapshot().writeTo(snapshot);

        Ledger restored = new Ledger(History.NONE);
        restored.restore(new ByteArrayInputStream(snapshot.toByteArray()));
        assertThat(restored.runs().runs()).containsExactly(run);
    }

    @Test
    void anElectionDoesNotWaitForAnOrderToForgetAndASnapshotStillHasItsResult() throws IOException {
        Queue<Runnable> waiting = new ArrayDeque<>();
        JobRun run = JobRun.newBuilder().setId("app-1").setStartMillis(5).build();
        JobRun later = JobRun.newBuilder().setId("app-2").setStartMillis(6).build();
        post(RunLogChange.newBuilder().addRuns(run));
        ledger.catchUp();
        ledger.applyRunsOn(waiting::add);
        post(RunLogChange.newBuilder()
                .addForgettings(Forgetting.newBuilder().setPattern("app-1").setUntilMillis(5)));

        ledger.recordKnown(2);
        Snapshot snapshot = ledger.snapshot();
        post(RunLogChange.newBuilder().addRuns(later));
        ledger.catchUp();
        assertThat(ledger.runs().runs()).containsExactly(run);

        while (!waiting.isEmpty()) {
            waiting.remove().run();
        }
        ByteArrayOutputStream saved = new ByteArrayOutputStream();
        snapshot.writeTo(saved);
        Ledger restored = new Ledger(History.NONE);
        restored.restore(new ByteArrayInputStream(saved.toByteArray()));
        assertThat(restored.runs().runs()).isEmpty();
        assertThat(ledger.runs().runs()).containsExactly(later);
    }

    private void post(RunLogChange.Builder change) {
        ledger.post(LedgerEntry.newBuilder()
                .setFormat(FeatureLevel.NEWEST)
                .setRuns(change.build().toByteString())
                .build()
                .toByteArray());
    }

    @Test
    void aReplayedAnnouncementRevivesNothing() {
        apply(
                change(1).setJoined(true),
                announce(1, 0, 3),
                end(1, 1L),
                announce(1, 0, 3),
                change(1).setJoined(true));

        assertThat(live(ledger, 2)).containsExactly(List.of(0L, 1L), List.of(2L, 3L));
    }

    @Test
    void anEarlierIncarnationCanNeitherAnnounceNorEndNorFallSilent() {
        apply(change(1).setJoined(true), announce(1, 0, 9), change(2).setJoined(true), announce(2, 0, 2));
        apply(announce(1, 9, 5), end(1, 0L), change(1).setSilent(true));

        assertThat(live(ledger, 2)).containsExactly(List.of(0L, 2L));
        assertThat(ledger.size()).isEqualTo(2);
    }

    /** The log's thread asks, and commits nothing meanwhile. */
    @Test
    void askingForASnapshotDoesNotWaitForPostedEntriesToBeEntered() throws IOException {
        apply(change(1).setJoined(true), announce(1, 0, 100));

        StateMachine.Snapshot snapshot = ledger.snapshot();

        assertThat(ledger.size()).isZero();
        Ledger restored = new Ledger(History.NONE);
        restored.restore(new ByteArrayInputStream(bytesOf(snapshot)));
        assertThat(restored.size()).isEqualTo(100);
    }

    @Test
    void aSnapshotHoldsTheMomentThatItWasTaken() throws IOException {
        apply(change(1).setJoined(true), announce(1, 0, 100), end(1, 99L));
        StateMachine.Snapshot snapshot = ledger.snapshot();
        apply(announce(1, 100, 10), end(1, 0L));

        Ledger restored = new Ledger(History.NONE);
        restored.restore(new ByteArrayInputStream(bytesOf(snapshot)));

        assertThat(restored.bookOf(2).transfers().all()).containsExactly(Fixtures.batch(0, 99));
        assertThat(restored.bookOf(2).transfers().nextSequence()).isEqualTo(100);
        assertThat(restored.size()).isEqualTo(99);
    }

    @Test
    void refusesATruncatedSnapshot() throws IOException {
        apply(change(1).setJoined(true), announce(1, 0, 5));
        byte[] whole = bytesOf(ledger.snapshot());

        for (int length = 0; length < whole.length; length++) {
            InputStream cut = new ByteArrayInputStream(whole, 0, length);
            assertThatThrownBy(() -> ledger.restore(cut)).isInstanceOf(IOException.class);
        }
    }

    @Test
    void snapshotsSuitTheEarlierReleaseUntilALaterLevelIsCommitted() throws IOException {
        List<Integer> formats = new ArrayList<>();
        Ledger upgraded = new Ledger(History.NONE);
        for (int level : List.of(2, 3, 2)) {
            upgraded.post(LedgerEntry.newBuilder().setFormat(level).build().toByteArray());
            ByteArrayOutputStream stored = new ByteArrayOutputStream();
            upgraded.snapshot().writeTo(stored);
            formats.add(SnapshotHeader.parseDelimitedFrom(new ByteArrayInputStream(stored.toByteArray()))
                    .getFormat());
        }

        assertThat(formats).containsExactly(1, 3, 3);
    }

    @Test
    void refusesALaterFormat() {
        byte[] entry = LedgerEntry.newBuilder().setFormat(4).build().toByteArray();

        ledger.post(entry);
        assertThatThrownBy(ledger::catchUp).hasMessageContaining("format 4");
    }

    /** The files were written once, by the first version. Never write them again. */
    @Test
    void opensStateStoredInFormat1() throws IOException {
        try (InputStream snapshot = getClass().getResourceAsStream("format-1.snapshot");
                InputStream entry = getClass().getResourceAsStream("format-1.entry")) {
            ledger.restore(snapshot);
            assertThat(ledger.size()).isEqualTo(76);
            ledger.post(entry.readAllBytes());
        }

        assertThat(ledger.bookOf(0).incarnation()).isEqualTo(12);
        assertThat(live(ledger, 0)).isEmpty();
        assertThat(live(ledger, 1)).isEmpty();
        assertThat(ledger.bookOf(2).transfers().all()).containsExactly(Fixtures.batch(2, 73));
    }

    private void apply(Change.Builder... changes) {
        ledger.post(entry(changes));
    }

    private static byte[] entry(Change.Builder... changes) {
        LedgerEntry.Builder entry = LedgerEntry.newBuilder().setFormat(FeatureLevel.NEWEST);
        Arrays.stream(changes).forEach(entry::addChanges);
        return entry.build().toByteArray();
    }

    private static Change.Builder change(long incarnation) {
        return Change.newBuilder().setHost(2).setIncarnation(incarnation);
    }

    private static Change.Builder announce(long incarnation, long first, int rows) {
        Report.Builder report =
                Report.newBuilder().addTransfers(Fixtures.batch(first, rows).toByteString());
        return change(incarnation).setReport(report.build().toByteString());
    }

    private static Change.Builder end(long incarnation, long sequence) {
        Report.Builder report =
                Report.newBuilder().addEndings(Fixtures.completed(sequence).toByteString());
        return change(incarnation).setReport(report.build().toByteString());
    }

    private static List<List<Long>> live(Ledger ledger, int host) {
        return ledger.bookOf(host).transfers().runsBelow(Long.MAX_VALUE).pairs();
    }

    private static byte[] bytesOf(StateMachine.Snapshot snapshot) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        snapshot.writeTo(out);
        return out.toByteArray();
    }
}
