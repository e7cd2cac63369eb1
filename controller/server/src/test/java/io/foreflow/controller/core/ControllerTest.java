package io.foreflow.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.history.History;
import io.foreflow.common.model.Topology;
import io.foreflow.controller.ledger.Book;
import io.foreflow.controller.ledger.Completeness;
import io.foreflow.controller.ledger.Ledger;
import io.foreflow.controller.planner.ClusterPlanner;
import io.foreflow.controller.planner.Planner;
import io.foreflow.controller.planner.PlannerSettings;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.wire.Hello;
import io.foreflow.wire.LedgerEntry;
import io.foreflow.wire.Reducer;
import io.foreflow.wire.ToController;
import io.foreflow.wire.TopologySummary;
import io.foreflow.wire.Transfers;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerTest {
    private final AtomicBoolean breakPlanner = new AtomicBoolean();
    private Runnable pulse = () -> {};
    private final Rig rig = new Rig(this::breakablePlanner, 10);
    private final Ledger ledger = rig.controller.ledger();
    private final Rig.Agent agent = rig.start(0);

    @BeforeEach
    void becomeActive() {
        rig.pass(160);
        assertThat(agent.leased)
                .as("leased before an older leader's lease could be over")
                .isFalse();
        rig.pass(10);
        assertThat(agent.leased).isTrue();
    }

    @Test
    void acknowledgesOnlyAfterTheCommit() {
        rig.committing = false;
        agent.announce(0, 3);
        rig.pass(20);
        assertThat(agent.isPlacing()).isTrue();
        assertThat(agent.receiver.counts().acknowledged()).isZero();

        rig.committing = true;
        rig.pass(2);
        assertThat(agent.receiver.counts().acknowledged()).isEqualTo(3);
        assertThat(ledger.size()).isEqualTo(3);
    }

    @Test
    void takesANewHostWithinItsTermAndLosesNoTransferAndNoLeaseOverIt() {
        agent.announce(0, 2);
        rig.pass(20);
        rig.committing = false;
        agent.announce(2, 3);
        rig.pass(5);

        Topology grown = Topology.uniform(3, 2, 2, Fixtures.TOPOLOGY.nic(), Fixtures.TOPOLOGY.uplink(), 4000);
        rig.controller.changeTopology(grown, () -> new ClusterPlanner(PlannerSettings.DEFAULT, grown));
        rig.pass(5);
        rig.committing = true;
        Rig.Agent added = rig.start(5, Rig.summaryOf(grown, 5));
        rig.pass(500);
        added.announce(0, 1);
        rig.pass(20);

        assertThat(agent.leased).isTrue();
        assertThat(agent.receiver.counts().acknowledged()).isEqualTo(5);
        assertThat(agent.lapses).isZero();
        assertThat(added.isPlacing()).isTrue();
        assertThat(rig.viewPlan().liveTransfers()).isEqualTo(6);
        assertThat(ledger.size()).isEqualTo(6);
    }

    @Test
    void endingsEmptyTheLedger() {
        agent.announce(0, 2);
        agent.receiver.ended(Fixtures.completed(0L, 1L));
        rig.pass(60);

        assertThat(ledger.size()).isZero();
        assertThat(agent.lapses).isZero();
    }

    @Test
    void aQuorumAskedBeforeANonceArrivedRenewsNothing() {
        rig.confirming = false;
        rig.pass(10);
        rig.leaderRunning = false;
        rig.pass(90);
        Rig.drain(rig.confirmations, true);
        rig.pass(70);

        assertThat(agent.leased).isFalse();
    }

    @Test
    void anAcknowledgementRenewsNoLease() {
        rig.confirming = false;
        announceEvery20Millis(0, 8);

        assertThat(agent.receiver.counts().acknowledged()).isEqualTo(8);
        assertThat(agent.leased).isFalse();
    }

    @Test
    void commitsRenewNothingOnceThePlannerIsStuck() {
        rig.planning = false;
        announceEvery20Millis(0, 10);

        assertThat(agent.receiver.counts().refusals()).isZero();
        assertThat(agent.leased).isFalse();
    }

    @Test
    void anAgentThatLapsedGoesOnWhereItWasAndMissesNoNews() {
        Rig.Agent other = rig.start(1);
        rig.pass(50);
        agent.deaf = true;
        rig.pass(200);
        assertThat(agent.leased).isFalse();
        other.receiver.observed(Fixtures.reducers(0, 1));
        agent.receiver.observed(Fixtures.reducers(1, 1));
        agent.announce(0, 2);
        rig.pass(50);

        agent.deaf = false;
        rig.pass(1);

        assertThat(agent.isPlacing()).isTrue();
        assertThat(agent.sessions).isOne();
        assertThat(agent.reducers).hasSize(2).isEqualTo(other.reducers);
        assertThat(agent.receiver.counts().acknowledged()).isEqualTo(2);
    }

    @Test
    void anAgentThatJoinsLateGetsThePlanAndTheLatestNews() {
        agent.receiver.observed(Fixtures.reducers(0, 1));
        rig.pass(11_000);
        agent.receiver.observed(Fixtures.reducers(1, 1));
        rig.pass(1000);

        Rig.Agent late = rig.start(1);
        rig.pass(50);

        assertThat(late.isPlacing()).isTrue();
        assertThat(late.reducers).extracting(Reducer::getFirstPartition).containsExactly(1);
    }

    @Test
    void aStuckLeaderLoopRenewsNothing() {
        rig.leaderRunning = false;
        rig.pass(160);

        assertThat(agent.leased).isFalse();
    }

    @Test
    void aLongPlanHoldsUpNoNewsAndNoAcknowledgementButEndsEveryLease() {
        rig.planning = false;
        rig.insideAPlan = pulse;
        agent.announce(0, 2);
        agent.receiver.observed(Fixtures.reducers(0, 1));
        rig.pass(3);
        assertThat(agent.reducers).hasSize(1);
        assertThat(agent.receiver.counts().acknowledged()).isEqualTo(2);

        rig.pass(192);

        assertThat(agent.leased).isFalse();
    }

    @Test
    void aStuckDiskEndsTheLeaseAndTheLostAcknowledgementIsMadeGoodLater() {
        rig.committing = false;
        agent.announce(0, 2);
        rig.pass(159);
        assertThat(agent.leased).isTrue();
        rig.pass(1);
        assertThat(agent.leased).isFalse();

        agent.receiver.ended(Fixtures.completed(0L));
        rig.pass(1000);
        assertThat(agent.leased).isFalse();
        rig.committing = true;
        rig.pass(400);

        assertThat(agent.receiver.counts().acknowledged()).isEqualTo(1);
        assertThat(agent.isPlacing()).isTrue();
        assertThat(ledger.size()).isEqualTo(1);
    }

    @Test
    void anAnnouncementDoesNotWaitForTheAnswerToTheLast() {
        rig.committing = false;
        for (int sequence = 0; sequence < 6; sequence++) {
            agent.announce(sequence, 1);
        }
        rig.pass(20);
        assertThat(agent.reportsSent).isEqualTo(4);

        rig.committing = true;
        rig.pass(5);
        assertThat(agent.receiver.counts().acknowledged()).isEqualTo(6);
        assertThat(ledger.size()).isEqualTo(6);
    }

    @Test
    void aReportThatFollowsARefusedOneIsRefusedThoughThereIsRoomAgain() {
        agent.announce(0, 10);
        rig.pass(5);
        rig.committing = false;
        agent.receiver.ended(Fixtures.completed(0L, 1L, 2L));
        rig.pass(50);
        agent.deaf = true;
        agent.announce(10, 1);
        rig.pass(1);
        rig.committing = true;
        rig.pass(5);
        assertThat(ledger.size()).isEqualTo(7);

        agent.announce(11, 1);
        rig.pass(5);
        agent.deaf = false;
        rig.pass(300);
        assertThat(agent.receiver.counts().refusals()).isEqualTo(2);
        assertThat(ledger.bookOf(0).transfers().all()).containsExactly(Fixtures.rounded(3, 9));
        assertThat(agent.lapses).isZero();
    }

    @Test
    void anAnnouncementIsTimedFromWhenItWasMadeThoughItWaitsBehindOthers() {
        rig.committing = false;
        for (int sequence = 0; sequence < 4; sequence++) {
            agent.announce(sequence, 1);
        }
        rig.pass(10);
        agent.announce(4, 1);
        rig.pass(100);
        Rig.drain(rig.commits, true);

        rig.pass(59);
        assertThat(agent.receiver.counts().acknowledged()).isEqualTo(4);
        assertThat(agent.leased).isTrue();
        rig.pass(1);
        assertThat(agent.leased).isFalse();
    }

    @Test
    void aNewTermPlansTheLiveTransfersAgain() {
        agent.announce(0, 3);
        agent.receiver.ended(Fixtures.completed(0L));
        rig.pass(60);
        rig.controller.stopLeading();
        rig.pass(2);
        assertThat(agent.isPlacing()).isFalse();

        rig.controller.startLeading(2);
        rig.pass(170);
        assertThat(agent.isPlacing()).isTrue();
        assertThat(rig.viewPlan().liveTransfers()).isEqualTo(2);
    }

    @Test
    void aRestartedAgentCancelsWhatItAnnouncedBefore() {
        agent.announce(0, 3);
        rig.pass(5);
        agent.running = false;
        Rig.Agent again = rig.start(0);
        again.announce(0, 1);
        rig.pass(50);

        assertThat(ledger.size()).isEqualTo(1);
        assertThat(again.isPlacing()).isTrue();
        assertThat(rig.viewPlan().liveTransfers()).isEqualTo(1);
        assertThat(rig.controller.leadership().agentsLeased()).isEqualTo(1);
    }

    @Test
    void silenceCancelsOnlyAfterTwoMinutesUnderOneLeader() {
        agent.announce(0, 3);
        rig.pass(5);
        agent.running = false;
        rig.pass(100_000);
        rig.controller.stopLeading();
        rig.controller.startLeading(2);
        rig.pass(120_000);
        assertThat(ledger.size()).isEqualTo(3);

        rig.pass(2000);
        assertThat(ledger.size()).isZero();
    }

    @Test
    void aStuckLeaderTakesNoHostForSilent() {
        agent.announce(0, 3);
        rig.pass(5);
        rig.planning = false;
        rig.pass(125_000);

        assertThat(ledger.size()).isEqualTo(3);
    }

    @Test
    void aHostThatHasLeftTheTopologyIsGivenUp() {
        rig.start(3).announce(0, 3);
        rig.pass(200);
        assertThat(ledger.size()).isEqualTo(3);
        Topology shorter = Topology.uniform(1, 2, 2, Fixtures.TOPOLOGY.nic(), Fixtures.TOPOLOGY.uplink(), 4000);
        rig.stopAll();
        rig.controller.changeTopology(shorter, () -> new ClusterPlanner(PlannerSettings.DEFAULT, shorter));
        rig.controller.startLeading(2);
        rig.pass(122_000);

        assertThat(ledger.size()).isZero();
    }

    @Test
    void aHostThatWasGivenUpOnLeavesThePlanAndAnnouncesAgainWhenItIsBack() {
        Rig rig = new Rig(Fixtures::planner, 100);
        Ledger ledger = rig.controller.ledger();
        Rig.Agent agent = rig.start(0);
        rig.pass(170);
        agent.announce(0, 100);
        rig.pass(5);
        agent.running = false;
        rig.pass(125_000);
        assertThat(rig.viewPlan().liveTransfers()).isZero();

        agent.receiver.ended(Fixtures.completed(0L));
        agent.running = true;
        rig.pass(2000);
        assertThat(ledger.bookOf(0).transfers().all()).containsExactly(Fixtures.rounded(1, 99));
        assertThat(agent.isPlacing()).isTrue();
        assertThat(rig.viewPlan().liveTransfers()).isEqualTo(99);
        assertThat(agent.receiver.counts().announcedAgain()).isEqualTo(99);
    }

    @Test
    void transfersTravelPacked() {
        agent.announce(0, 4);
        rig.pass(10);

        assertThat(ledger.bookOf(0).transfers().all()).containsExactly(Fixtures.rounded(0, 4));
        assertThat(Fixtures.rounded(0, 4)).isNotEqualTo(Fixtures.batch(0, 4));
    }

    @Test
    void aTransferToAHostThatOnlyTheAgentKnowsCostsNoLease() {
        agent.receiver.announce(
                Fixtures.batch(0, 1).toBuilder().setDestination(0, 500).build());
        rig.pass(100);
        assertThat(ledger.size()).isOne();
        assertThat(agent.receiver.status().lapses()).isZero();
    }

    @Test
    void aFullLedgerRefusesAnnouncementsUntilEndingsMakeRoom() {
        agent.announce(0, 10);
        rig.pass(5);
        agent.announce(10, 1);
        rig.pass(160);
        assertThat(agent.leased).isFalse();
        rig.pass(340);
        assertThat(agent.receiver.counts().refusals()).isPositive();
        assertThat(agent.leased).isFalse();
        assertThat(ledger.size()).isEqualTo(10);

        agent.receiver.ended(Fixtures.completed(0L, 1L));
        rig.pass(300);
        assertThat(agent.receiver.counts().acknowledged()).isEqualTo(11);
        assertThat(agent.isPlacing()).isTrue();
        assertThat(agent.sessions).isOne();
    }

    @Test
    void theLedgerIsFilledToItsLimitAndNoFurther() {
        Rig.Agent other = rig.start(1);
        rig.pass(50);
        rig.committing = false;
        other.announce(0, 4);
        agent.announce(0, 100);
        rig.pass(20);
        rig.committing = true;
        rig.pass(1000);

        assertThat(ledger.size()).isEqualTo(10);
        assertThat(agent.receiver.counts().acknowledged()).isEqualTo(6);
        assertThat(agent.sessions).isOne();
    }

    @Test
    void aLedgerThatHasGoneBackLosesWhatHasEndedSince() throws IOException {
        agent.announce(0, 5);
        rig.pass(20);
        byte[] old = snapshot();
        agent.receiver.ended(Fixtures.completed(1L, 2L, 4L));
        rig.pass(100);
        List<Transfers> live = ledger.bookOf(0).transfers().all();

        rig.controller.restore(new ByteArrayInputStream(old));
        rig.controller.startLeading(2);
        rig.pass(400);

        assertThat(ledger.size()).isEqualTo(2);
        assertThat(ledger.bookOf(0).transfers().all()).isEqualTo(live);
        assertThat(agent.receiver.counts().announcedAgain()).isZero();
    }

    @Test
    void aLedgerThatHasGoneBackKeepsWhatItHoldsAndGetsTheRestUnderTheSameNames() throws IOException {
        agent.announce(0, 3);
        rig.pass(20);
        byte[] old = snapshot();
        agent.announce(3, 4);
        rig.pass(20);
        Book book = ledger.bookOf(0);

        rig.controller.restore(new ByteArrayInputStream(old));
        rig.controller.startLeading(2);
        rig.pass(400);

        assertThat(ledger.bookOf(0).incarnation()).isEqualTo(book.incarnation());
        assertThat(ledger.bookOf(0).transfers().all())
                .isEqualTo(book.transfers().all());
        assertThat(agent.receiver.counts().announcedAgain()).isEqualTo(4);
        assertThat(agent.isPlacing()).isTrue();
        assertThat(rig.viewPlan().liveTransfers()).isEqualTo(7);
        assertThat(rig.controller.leadership().hostsAwaited()).isEqualTo(3);
        Ledger copy = new Ledger(History.NONE);
        copy.restore(new ByteArrayInputStream(snapshot()));
        assertThat(copy.loss()).isEqualTo(ledger.loss()).matches(Ledger.Loss::recovering);
    }

    @Test
    void aFarewellRepeatsNoLoss() throws IOException {
        byte[] old = snapshot();
        agent.announce(0, 1);
        Ledger.Loss loss = goBackTo(old);

        agent.receiver.leave(false, rig.nowNanos);
        rig.pass(2000);

        assertThat(loss.atSeconds()).isPositive();
        assertThat(ledger.loss()).isEqualTo(loss);
    }

    @Test
    void aLossIsReportedOnceThoughNoneOfItsTransfersIsLive() throws IOException {
        byte[] old = snapshot();
        agent.announce(0, 1);
        agent.receiver.ended(Fixtures.completed(0L));

        Ledger.Loss loss = goBackTo(old);
        rig.controller.startLeading(3);
        rig.pass(400);

        assertThat(loss.atSeconds()).isPositive();
        assertThat(ledger.loss()).isEqualTo(loss);
        assertThat(rig.controller.completeness()).isEqualTo(Completeness.COMPLETE);
    }

    @Test
    void anAgentThatAnotherProcessHadDisplacedAnnouncesAgainAndShowsNoLoss() {
        agent.announce(0, 3);
        rig.pass(5);
        agent.running = false;
        Rig.Agent other = rig.start(0);
        rig.pass(200);
        assertThat(ledger.size()).isZero();

        other.running = false;
        agent.running = true;
        rig.pass(500);

        assertThat(ledger.size()).isEqualTo(3);
        assertThat(ledger.loss().atSeconds()).isZero();
    }

    @Test
    void topologiesAreComparedAgainWhenEitherChanges() {
        Topology grown = Topology.uniform(3, 2, 2, Fixtures.TOPOLOGY.nic(), Fixtures.TOPOLOGY.uplink(), 4000);
        Rig.Agent other = rig.start(1);
        rig.pass(1000);
        rig.controller.changeTopology(grown, () -> new ClusterPlanner(PlannerSettings.DEFAULT, grown));
        rig.pass(2000);
        assertThat(other.objection).as("the file may be on its way").isEmpty();
        rig.pass(4000);
        assertThat(other.objection).contains("agent1 has 4 hosts, and the controller's has 6");

        other.send(
                0,
                ToController.newBuilder()
                        .setHello(Hello.newBuilder().setTopology(ControllerAccess.summarise(grown)))
                        .build());
        rig.pass(6000);
        assertThat(other.objection).isEmpty();
    }

    @Test
    void aFailedPlannerIsReplacedAndNothingIsLost() {
        agent.announce(0, 2);
        rig.pass(5);
        breakPlanner.set(true);
        rig.pass(100);

        assertThat(agent.lapses).isEqualTo(1);
        assertThat(agent.isPlacing()).isTrue();
        assertThat(rig.viewPlan().liveTransfers()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anAgentThatHasRestartedMeanwhileShowsTheLoss(boolean isSameCluster) throws IOException {
        byte[] old = snapshot();
        agent.announce(0, 3);
        rig.controller.startLeading(5);
        rig.pass(400);
        rig.stopAll();

        Rig restored = new Rig(Fixtures::planner, 10);
        restored.controller.restore(new ByteArrayInputStream(old));
        restored.controller.startLeading(2);
        restored.start(0).receiver.recallCommitted(agent.receiver.committed(), () -> 0, () -> isSameCluster);
        restored.pass(2000);

        assertThat(restored.controller.ledger().loss().atSeconds() > 0).isEqualTo(isSameCluster);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRecalledPositionShowsASecondLossOnlyIfItWasHeardAfterTheFirst(boolean isAfter) {
        rig.pass(20_000);
        long firstSeconds = 10;
        rig.controller
                .ledger()
                .post(LedgerEntry.newBuilder()
                        .setFormat(1)
                        .setWentBackSeconds(firstSeconds)
                        .build()
                        .toByteArray());
        rig.controller.ledger().catchUp();

        rig.start(1).receiver.recallCommitted(7, () -> isAfter ? 5000 : 15_000, () -> true);
        rig.pass(2000);

        assertThat(rig.controller.ledger().loss().atSeconds() > firstSeconds).isEqualTo(isAfter);
    }

    /** So it is for every host that has joined by itself, while a restarted controller reads its log. */
    @Test
    void anAgentWithNoTopologyFileThatIsNotListedYetKeepsItsConnectionButGetsNoSession() {
        Rig.Agent unlisted = rig.start(
                Fixtures.TOPOLOGY.hosts().size(),
                TopologySummary.newBuilder().setOfRoster(true).build());
        rig.pass(2000);

        assertThat(unlisted.objection).isEmpty();
        assertThat(unlisted.receiver.status().term()).isZero();
        assertThat(agent.isPlacing()).isTrue();
    }

    /** Once all that was said is acknowledged. Every host then answers the next term's leader. */
    private Ledger.Loss goBackTo(byte[] snapshot) throws IOException {
        rig.pass(100);
        IntStream.range(1, 4).forEach(rig::start);
        rig.controller.restore(new ByteArrayInputStream(snapshot));
        rig.controller.startLeading(2);
        rig.pass(2000);
        return ledger.loss();
    }

    private byte[] snapshot() throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        rig.controller.snapshot().writeTo(out);
        return out.toByteArray();
    }

    private void announceEvery20Millis(int first, int count) {
        for (int sequence = first; sequence < first + count; sequence++) {
            agent.announce(sequence, 1);
            rig.pass(20);
            agent.receiver.ended(Fixtures.completed((long) sequence));
        }
    }

    private Planner breakablePlanner() {
        Planner real = Fixtures.planner();
        return (Planner) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Planner.class}, (proxy, method, arguments) -> {
                    if (breakPlanner.getAndSet(false)) {
                        throw new IllegalStateException("broken by the test");
                    }
                    if (method.getName().equals("onProgress")) {
                        pulse = (Runnable) arguments[0];
                    }
                    return method.invoke(real, arguments);
                });
    }
}
