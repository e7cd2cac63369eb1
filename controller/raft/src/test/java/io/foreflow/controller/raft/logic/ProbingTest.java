package io.foreflow.controller.raft.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.foreflow.controller.raft.Notebook;
import io.foreflow.controller.raft.disk.DiskStorage;
import io.foreflow.wire.replica.Answer;
import io.foreflow.wire.replica.PeerMessage;
import io.foreflow.wire.replica.Probe;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which answers count towards the floor of replica 0 of five. Replica 4 answers only the first probe, so no round ends. */
class ProbingTest implements Loop {
    private final Scripted peers = new Scripted();
    private final Map<Integer, PeerMessage> probes = peers.sent;
    private Runnable nextTick;
    private DiskStorage storage;
    private ReplicaLogic replica;

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    @Override
    public void schedule(Runnable task, long delayNanos) {
        nextTick = task;
    }

    @BeforeEach
    void start(@TempDir Path directory) {
        storage = new DiskStorage(directory, Optional.empty());
        replica = new ReplicaLogic(
                0,
                Scripted.addresses(5),
                RaftTiming.standard(Duration.ofSeconds(1)),
                storage.recover(),
                new Notebook(),
                new ReplicaLogic.Environment(
                        this, this, storage, peers, new Random(1), () -> 0, Scripted.CLOCK, failure -> {}));
        replica.start();
        for (int peer = 1; peer <= 4; peer++) {
            answer(peer, 100, probes.get(peer));
        }
        nextTick.run();
    }

    @AfterEach
    void stop() {
        storage.close();
    }

    private void answer(int peer, long incarnation, PeerMessage probe) {
        answer(peer, incarnation, probe, false);
    }

    private void answer(int peer, long incarnation, PeerMessage probe, boolean provisional) {
        Answer.Builder answer = Answer.newBuilder()
                .setProvisional(provisional)
                .setNonce(probe.getProbe().getNonce())
                .setRecognised(probe.getIncarnation());
        replica.receive(
                peer,
                PeerMessage.newBuilder()
                        .setIncarnation(incarnation)
                        .addAllGenerations(probe.getGenerationsList())
                        .setAnswer(answer)
                        .build());
    }

    private List<Integer> awaited() {
        nextTick.run();
        return replica.status().awaited();
    }

    @Test
    void aPeersRestartVoidsEveryAnswerAskedForBeforeIt() {
        answer(1, 100, probes.get(1));
        assertThat(awaited()).containsExactly(2, 3, 4);

        answer(2, 200, probes.get(2));
        answer(3, 100, probes.get(3));
        assertThat(awaited()).containsExactly(1, 2, 3, 4);

        answer(2, 200, probes.get(2));
        assertThat(awaited()).containsExactly(1, 3, 4);
    }

    @Test
    void aNewMachineBeingRecognisedEverywhereVoidsEarlierAnswers() {
        answer(1, 100, probes.get(1));
        answer(2, 100, probes.get(2), true);
        assertThat(awaited()).containsExactly(3, 4);

        answer(2, 100, probes.get(2));

        assertThat(awaited()).containsExactly(1, 2, 3, 4);
    }

    @Test
    void aDeadProcessesLateAnswerDoesNotDisplaceItsSuccessor() {
        PeerMessage early = probes.get(1);
        answer(1, 200, early);
        nextTick.run();
        answer(1, 200, probes.get(1));

        answer(1, 100, early);

        assertThat(awaited()).containsExactly(2, 3, 4);
    }

    /** Nobody else believes what a replica without a name has heard of claims, so nobody else would ever tell it. */
    @Test
    void aProcessOfItsOwnClusterThatItKnowsToBeSupersededIsToldSo() {
        PeerMessage.Builder ping = PeerMessage.newBuilder()
                .addAllGenerations(Collections.nCopies(5, 0L))
                .setPing(1);
        replica.receive(
                1,
                ping.clone()
                        .setIncarnation(100)
                        .setCluster(7)
                        .setGeneration(900)
                        .setProbe(Probe.newBuilder())
                        .build());

        ping.setIncarnation(200).setGeneration(500);
        assertThat(replica.receive(1, ping.setCluster(8).build())).isFalse();
        assertThat(replica.receive(1, ping.setCluster(7).build())).isTrue();
    }

    @Test
    void aPeerThatStillListensToAnEarlierIncarnationDoesNotCount() {
        answer(1, 100, probes.get(1).toBuilder().setIncarnation(7).build());

        assertThat(awaited()).containsExactly(1, 2, 3, 4);
    }

    /** A note says which formats its sender reads, so a newcomer's could have the log written in one that the holder cannot. */
    @Test
    void aNewcomerThatHoldsNoPlaceCannotReplaceTheHoldersNote() {
        replica.receive(1, noteOf(100, "holder"));
        replica.receive(1, noteOf(200, "newcomer"));

        assertThat(ByteString.copyFrom(replica.exchangeNotes(new byte[0]).get(1))
                        .toStringUtf8())
                .isEqualTo("holder");
    }

    private static PeerMessage noteOf(long incarnation, String text) {
        return PeerMessage.newBuilder()
                .setIncarnation(incarnation)
                .setNote(ByteString.copyFromUtf8(text))
                .build();
    }
}
