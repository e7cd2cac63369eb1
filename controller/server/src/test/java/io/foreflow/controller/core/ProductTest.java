package io.foreflow.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.plan.Reports;
import io.foreflow.controller.ledger.Ledger;
import io.foreflow.protocol.Protocol;
import io.foreflow.protocol.receiver.AgentReceiver;
import io.foreflow.protocol.transfers.BatchWriter;
import io.foreflow.wire.Destinations;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Reducer;
import io.foreflow.wire.Resume;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Host 0 holds one map output of four blocks, and reducers start on other hosts. */
class ProductTest {
    private static final long SHUFFLE = 1;
    private static final int READER = 2;

    private final Rig rig = new Rig(Fixtures::planner, 100);
    private final Ledger ledger = rig.controller.ledger();
    private final Rig.Agent holder = rig.start(0);
    private final Rig.Agent reader = rig.start(READER);
    private final List<Long> durable = new ArrayList<>();

    @BeforeEach
    void join() {
        holder.receiver.onAcknowledged(new AgentReceiver.Acknowledgements() {
            @Override
            public void below(long endSequence) {}

            @Override
            public void bound(long sequence) {
                durable.add(sequence);
            }
        });
        rig.pass(400);
    }

    @Test
    void aHolderSaysNothingOfALoggedReducerAndTheLedgerAndThePlannerStillHaveTheTransfer() {
        writeOutput();
        assertThat(planned()).isZero();
        int reports = holder.reportsSent;
        bind(1, READER, start(1, READER));

        assertThat(holder.reportsSent).isEqualTo(reports);
        assertThat(durable).containsExactly(1L);
        assertThat(destinations()).isEqualTo(List.of(List.of(1L, 2L)));
        assertThat(planned()).isOne();
    }

    @Test
    void aTransferIsNotAcknowledgedBeforeItsReducerIsCommittedAndGuidanceEndsMeanwhile() {
        writeOutput();
        rig.committing = false;
        bind(1, READER, start(1, READER));
        rig.pass(145);
        assertThat(durable).isEmpty();
        assertThat(holder.leased).isFalse();

        rig.committing = true;
        rig.pass(5);
        assertThat(durable).containsExactly(1L);
        assertThat(holder.leased).isTrue();
    }

    @Test
    void aTransferIsNotAcknowledgedBeforeItsOutputIsCommitted() {
        long loggedAt = start(1, READER);
        rig.committing = false;
        writeOutput();
        bind(1, READER, loggedAt);
        rig.pass(60);
        assertThat(durable).isEmpty();

        rig.committing = true;
        rig.pass(5);
        assertThat(durable).containsExactly(1L);
        assertThat(planned()).isOne();
    }

    @Test
    void aDestinationIsNotStatedBeforeTheLedgerHasRoomForItsBlock() {
        reader.announce(0, 98);
        writeOutput();
        bind(3, READER, 0);
        rig.pass(300);
        assertThat(ledger.size()).isEqualTo(100);
        assertThat(durable).isEmpty();

        reader.receiver.ended(Fixtures.completed(0L, 1L));
        rig.pass(300);
        assertThat(durable).containsExactly(3L);
        assertThat(destinations()).isEqualTo(List.of(List.of(3L, 2L)));
    }

    /** The next leader's positions are as often above the last one's as below. */
    @RepeatedTest(16)
    void aReducerThatALeaderToldOfAndNeverCommittedIsStatedToTheNext() {
        writeOutput();
        rig.committing = false;
        bind(1, READER, start(1, READER));
        long unused = start(2, READER);
        rig.commits.clear();
        rig.committing = true;
        failOver(2);
        bind(2, READER, unused);

        assertThat(durable).containsExactly(1L, 2L);
        assertThat(destinations()).isEqualTo(List.of(List.of(1L, 2L), List.of(2L, 2L)));
        assertThat(planned()).isEqualTo(2);
        assertThat(ledger.loss().atSeconds()).isZero();
    }

    @Test
    void aLeaderThatStartsFromASnapshotNeedsNoWordOfAnyTransfer() throws IOException {
        writeOutput();
        bind(1, READER, start(1, READER));
        bind(2, 3, 0);
        int reports = holder.reportsSent;
        List<Resume> resumes = new ArrayList<>();
        rig.onSend = message -> resumes.add(message.getResume());
        rig.controller.restore(new ByteArrayInputStream(snapshot()));
        failOver(2);

        assertThat(holder.reportsSent).isEqualTo(reports);
        assertThat(resumes)
                .anyMatch(resume -> resume.getNextSequence() == 4)
                .allMatch(resume -> resume.getLiveBitsCount() == 0);
        assertThat(destinations()).isEqualTo(List.of(List.of(1L, 2L), List.of(2L, 3L)));
        assertThat(planned()).isEqualTo(2);
        assertThat(ledger.loss().atSeconds()).isZero();
    }

    @Test
    void aSecondAttemptTakesNoAcknowledgedTransferAway() {
        writeOutput();
        bind(1, READER, start(1, READER));
        start(1, 3);

        assertThat(destinations()).isEqualTo(List.of(List.of(1L, 2L), List.of(1L, 3L)));
        assertThat(planned()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLedgerThatHasLostOnlyADestinationReportsItAndIsNotConfirmedUntilItIsBack(boolean wasLogged)
            throws IOException {
        writeOutput();
        byte[] old = snapshot();
        bind(1, READER, wasLogged ? start(1, READER) : 0);
        reader.running = false;
        rig.controller.restore(new ByteArrayInputStream(old));
        rig.onSend = message -> rig.committing &= !message.hasResume();
        failOver(2);
        assertThat(ledger.loss().recovering()).isTrue();
        assertThat(rig.controller.leadership().hostsAwaited()).isEqualTo(4);

        rig.committing = true;
        rig.pass(100);
        assertThat(destinations()).isEqualTo(List.of(List.of(1L, 2L)));
        assertThat(rig.controller.leadership().hostsAwaited()).isEqualTo(3);
    }

    @Test
    void aReducerIsKeptForAsLongAsItsShuffleHasTransfers() {
        writeOutput();
        bind(1, READER, start(1, READER));
        commitUntilReducersAreDue();

        assertThat(destinations()).isEqualTo(List.of(List.of(1L, 2L)));
    }

    @Test
    void aBlockThatTheLedgerTakesOnlyAfterItHasDroppedTheReducerHasItsDestinationStated() {
        reader.announce(0, 100);
        long loggedAt = start(1, READER);
        writeOutput();
        bind(1, READER, loggedAt);
        start(2, READER);
        commitUntilReducersAreDue();
        reader.receiver.ended(Fixtures.completed(0L, 1L, 2L, 3L));
        rig.pass(300);

        assertThat(durable).containsExactly(1L);
        assertThat(destinations()).isEqualTo(List.of(List.of(1L, 2L)));
    }

    private void commitUntilReducersAreDue() {
        Observation other = Observation.newBuilder()
                .addReducers(Reducer.newBuilder().setShuffle(SHUFFLE + 1).setEndPartition(1))
                .build();
        for (int entry = 0; entry < Protocol.REDUCER_KEPT_ENTRIES + 10; entry++) {
            reader.receiver.observed(other);
            rig.pass(1);
        }
    }

    private void writeOutput() {
        BatchWriter blocks = new BatchWriter();
        IntStream.range(0, 4)
                .forEach(partition -> blocks.add(partition, SHUFFLE, partition, Reports.UNBOUND, 0, 50_000_000));
        blocks.finish().forEach(holder.receiver::announce);
        holder.receiver.flush(rig.nowNanos);
        rig.pass(20);
    }

    /** Returns where the holder's news says that it is logged. */
    private long start(int partition, int host) {
        reader.receiver.observed(Observation.newBuilder()
                .addReducers(Reducer.newBuilder()
                        .setShuffle(SHUFFLE)
                        .setFirstPartition(partition)
                        .setEndPartition(partition + 1)
                        .setHost(host))
                .build());
        holder.reducers.clear();
        rig.pass(5);
        return holder.reducers.iterator().next().getLoggedAt();
    }

    private void bind(long sequence, int host, long loggedAt) {
        holder.receiver.bind(Destinations.newBuilder()
                .addSequence(sequence)
                .addHost(host)
                .addLoggedAt(loggedAt)
                .build());
        holder.receiver.flush(rig.nowNanos);
        rig.pass(20);
    }

    private void failOver(long term) {
        rig.controller.startLeading(term);
        rig.pass(400);
    }

    private long planned() {
        return rig.viewPlan().liveTransfers();
    }

    private Object destinations() {
        return ledger.describe().get(0).get("destinations");
    }

    private byte[] snapshot() throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ledger.snapshot().writeTo(out);
        return out.toByteArray();
    }
}
