package io.foreflow.protocol.receiver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.history.History;
import io.foreflow.common.plan.Guidance;
import io.foreflow.protocol.Protocol;
import io.foreflow.protocol.feed.ExcerptCipher;
import io.foreflow.protocol.feed.Stamp;
import io.foreflow.protocol.transfers.Batches;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.Demand;
import io.foreflow.wire.Endings;
import io.foreflow.wire.FromController;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Refusal;
import io.foreflow.wire.Resume;
import io.foreflow.wire.Standing;
import io.foreflow.wire.ToController;
import io.foreflow.wire.TopologySummary;
import io.foreflow.wire.Transfers;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** An agent under a leader that renews every lease at once, and is slow to answer. */
class RefusalTest implements ControllerLinks, Guidance {
    private final AgentReceiver agent = new AgentReceiver(
            0,
            this,
            new ReceiverIo(
                    1,
                    this,
                    new Random(1),
                    History.NONE,
                    Safeguards.STANDARD,
                    TopologySummary.getDefaultInstance(),
                    ExcerptCipher::new),
            0);
    private ToController lastNonce = ToController.getDefaultInstance();
    private final List<Observation> observations = new ArrayList<>();
    private long nowNanos;
    private long sequence;
    private int index;
    private int acknowledged;
    private int reports;
    private int lapses;

    @Test
    void aRefusedAnnouncementSuspendsGuidanceFromALeaseAfterItWasMadeUntilItIsAcknowledged() {
        agent.connected(0, 0, nowNanos);
        beginSession();
        List<Integer> zeros = List.of(0, 0);
        agent.announce(Transfers.newBuilder()
                .addShuffles(1)
                .addAllShuffle(zeros)
                .addAllPartition(zeros)
                .addAllDestination(zeros)
                .addAllDisk(zeros)
                .addAllSizeBytes(List.of(1L, 1L))
                .build());
        agent.flush(nowNanos);
        agent.ended(Endings.newBuilder().addSequence(0).build());
        tell(FromController.newBuilder().setRefusal(Refusal.newBuilder()));

        pass(159);
        assertThat(reports)
                .as("the refused one, one of endings, and the next offer")
                .isEqualTo(3);
        acknowledged = 1;
        assertThat(lapses).isZero();
        pass(1);
        assertThat(lapses).isOne();
        pass(1000);
        assertThat(agent.isLeased(nowNanos)).isFalse();

        acknowledged = 2;
        pass(1);
        assertThat(agent.isLeased(nowNanos)).isTrue();
    }

    @Test
    void anAnnouncementIsTimedFromWhenItWasMadeThoughItsFlushIsLate() {
        beginSession();
        agent.announce(Batches.of(0, 1));
        agent.startWaiting(nowNanos);
        nowNanos += MILLISECONDS.toNanos(100);
        agent.flush(nowNanos);

        pass(59);
        assertThat(lapses).isZero();
        pass(1);
        assertThat(lapses).isOne();
    }

    @Test
    void aControllerThatLeadsOnlyAMinorityOfTheListIsNotFollowed() {
        AgentReceiver ofThree = new AgentReceiver(
                0,
                this,
                new ReceiverIo(
                        3,
                        this,
                        new Random(1),
                        History.NONE,
                        Safeguards.STANDARD,
                        TopologySummary.getDefaultInstance(),
                        ExcerptCipher::new),
                0);
        for (int replicas : List.of(1, 3)) {
            ofThree.received(
                    0,
                    FromController.newBuilder()
                            .setStanding(Standing.newBuilder().setLeadingTerm(9).setReplicas(replicas))
                            .build(),
                    0);
            assertThat(ofThree.status().controller()).isEqualTo(replicas == 1 ? -1 : 0);
        }
    }

    @Test
    void anObservationTooLargeForAFrameGoesInSeveral() {
        beginSession();
        List<Demand> demands = LongStream.range(0, 30_000)
                .mapToObj(key -> Demand.newBuilder()
                        .setShuffle(key)
                        .setName("x".repeat(200))
                        .build())
                .toList();

        agent.observed(Observation.newBuilder().addAllDemands(demands).build());

        assertThat(observations).allMatch(sent -> sent.getSerializedSize() < Protocol.TO_CONTROLLER_MAX_BYTES);
        assertThat(observations.stream()
                        .flatMap(sent -> sent.getDemandsList().stream())
                        .toList())
                .isEqualTo(demands);
    }

    private void beginSession() {
        agent.received(
                0,
                FromController.newBuilder()
                        .setStanding(Standing.newBuilder().setLeadingTerm(1))
                        .build(),
                nowNanos);
        tell(FromController.newBuilder().setKeys(PlayedLeader.KEYS));
        tell(FromController.newBuilder().setResume(Resume.newBuilder()));
    }

    private void pass(int millis) {
        for (int i = 0; i < millis; i++) {
            nowNanos += MILLISECONDS.toNanos(1);
            agent.tick(nowNanos);
            agent.received(
                    0,
                    PlayedLeader.frame(1, ++sequence, new Stamp(lastNonce.getNonce(), index, acknowledged)),
                    nowNanos);
        }
    }

    private void tell(FromController.Builder message) {
        message.setSession(lastNonce.getSession());
        agent.received(
                0, message.setTerm(1).setSequence(++sequence).setIndex(index++).build(), nowNanos);
    }

    @Override
    public void send(int controller, ToController message) {
        lastNonce = message.hasNonce() ? message : lastNonce;
        reports += message.hasReport() ? 1 : 0;
        if (message.hasObservation()) {
            observations.add(message.getObservation());
        }
    }

    @Override
    public void restored(long nowNanos) {}

    @Override
    public void lapsed(long nowNanos) {
        lapses++;
    }

    @Override
    public void reconnect(int controller) {}

    @Override
    public void resumed(long nowNanos) {}

    @Override
    public void advised(Advice advice, long nowNanos) {}

    @Override
    public void assigned(Assignments assignments, long nowNanos) {}
}
