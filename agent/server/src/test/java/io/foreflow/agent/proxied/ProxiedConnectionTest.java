package io.foreflow.agent.proxied;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.proxy.Relay;
import io.foreflow.agent.scheduler.DiskStatus;
import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.agent.scheduler.HoldLimit;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.scheduler.PredictiveScheduler;
import io.foreflow.agent.scheduler.SchedulerSettings;
import io.foreflow.agent.server.pagecache.PageCache;
import io.foreflow.agent.session.FakeTimers;
import io.foreflow.agent.session.Mode;
import io.foreflow.agent.session.Session;
import io.foreflow.common.model.Steering;
import io.foreflow.common.model.Topology;
import io.foreflow.common.plan.Reports;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.settings.Size;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The session behind the proxy, with the real scheduler as a first-come gate of two streams. */
class ProxiedConnectionTest {
    private static final int PIPELINE_BYTES = 100;
    private static final Steering CAPPED = new Steering(Steering.Basis.ASSIGNMENT, 2, 5, 1000);

    private final FakeTimers timers = new FakeTimers();
    private final List<Fetch> fetches = new ArrayList<>();
    private final List<Boolean> heldBack = new ArrayList<>();
    private final List<Relay> relays = new ArrayList<>();
    private boolean deaf;
    private int clearingsOfMarks;
    private final Session session = new Session(
            timers,
            new Session.Limits(1000, () -> 0),
            new PageCache(),
            () -> clearingsOfMarks++,
            this::overheard,
            ToyAdapter::new);
    private final Interception interception = new Interception(
            session,
            (ToyAdapter) session.adapter(),
            timers,
            Optional.empty(),
            new Size(1000),
            Optional::empty,
            now -> false);

    ProxiedConnectionTest() {
        session.start();
    }

    @AfterEach
    void theSchedulerHasNotFailed() {
        assertThat(session.scheduler().problem()).isEmpty();
    }

    @Test
    void requestsWaitForTheDiskAndControlMessagesDoNot() {
        Link first = new Link().ask("get a 500");
        new Link().ask("get b 500");
        Link third = new Link().ask("get c 500").ask("register");
        assertThat(third.server.written).containsExactly("register");

        first.answer(500);
        assertThat(third.server.written).containsExactly("register", "get c 500");
    }

    @Test
    void aConnectionsLargeFetchesTakeOneSlotBetweenThemAndKeepTheirOrder() {
        Link link = new Link().ask("get a 500").ask("get b 500").ask("get c 500");
        assertThat(link.server.written).containsExactly("get a 500");
        assertThat(disk().streams()).isOne();

        link.answer(500 - PIPELINE_BYTES);
        assertThat(link.server.written).containsExactly("get a 500", "get b 500");
    }

    @Test
    void smallFetchesPipeline() {
        Link link = new Link().ask("get a 10").ask("get b 10");
        assertThat(link.server.written).containsExactly("get a 10", "get b 10");
    }

    @Test
    void aRequestForSeveralBlocksIsOneFetchAfterAnother() {
        Link link = new Link().ask("get a 500 300").answer(500).answer(100);
        assertThat(disk().streams()).isOne();
        assertThat(session.counts().completed).isOne();
        assertThat(link.client.rehashes).isEqualTo(2);

        link.answer(200);
        assertThat(disk().streams()).isZero();
    }

    @Test
    void aReducerThatVanishesLeavesNothingBehind() {
        Link gone = new Link().ask("get a 500").ask("get b 500").answer(100);
        new Link().ask("get c 500");
        Link waiting = new Link().ask("get d 500");

        gone.client.listener.closed();
        timers.passMillis(0);

        assertThat(gone.server.aborted).isTrue();
        assertThat(waiting.server.written).containsExactly("get d 500");
        assertThat(session.counts().abandoned).isEqualTo(2);
        assertThat(session.heldRequests()).isZero();
    }

    @Test
    void fetchesThatAreLetPassWaitForNoGateAndAreCountedToTheEnd() {
        new Link().ask("get a 500");
        new Link().ask("get b 500");
        Link link = new Link().ask("cached c 10 20 30").answer(10);
        assertThat(link.server.written).hasSize(1);
        assertThat(link.client.written).hasSize(1);

        link.client.listener.closed();

        assertThat(session.counts().completed).isOne();
        assertThat(session.counts().abandoned).isEqualTo(2);
        assertThat(session.counts().servedBytes).isEqualTo(10);
        assertThat(session.meter().sample(timers.nanoTime()).getTraffic().getManagedBytes())
                .isEqualTo(10);
    }

    @Test
    void fetchesThatAreLetPassKeepNeitherTheCapNorThePathOfTheOneAhead() {
        Link link = steered().answer(5000).ask("cached b 10");
        assertThat(link.answer(995_000).server.reading).isTrue();
        assertThat(link.answer(10).client.steering).isEqualTo(Steering.DEFAULT);
    }

    @Test
    void aHalfCloseComesAfterEveryHeldRequest() {
        Link link = new Link().ask("get a 500").ask("get b 500");
        link.client.listener.inputEnded();
        timers.passMillis(0);

        assertThat(link.server.written).containsExactly("get a 500", "get b 500");
        assertThat(link.server.ended).isTrue();
        assertThat(disk().streams()).isZero();
        assertThat(link.answer(500).client.written).hasSize(1);
    }

    @Test
    void aServerThatDiesFailsItsClientEvenWhileRequestsAreHeld() {
        new Link().ask("get a 500");
        new Link().ask("get b 500");
        Link link = new Link().ask("get c 500");
        link.server.listener.closed();
        timers.passMillis(0);

        assertThat(link.client.aborted).isTrue();
        assertThat(disk().waiting()).isZero();
    }

    @Test
    void aClientThatAsksForTooMuchIsNotRead() {
        Link link = new Link();
        for (int i = 0; i < ProxiedConnection.REQUESTS_MAX; i++) {
            link.ask("get a 500");
        }
        assertThat(link.client.reading).isFalse();
        assertThat(link.answer(500).client.reading).isTrue();
    }

    @Test
    void aClientWithTooManyRequestsIsStillReadToTheEndOfItsMessage() {
        Link link = new Link();
        for (int i = 0; i < ProxiedConnection.REQUESTS_MAX; i++) {
            link.ask("get a 500");
        }
        assertThat(link.ask("push").client.reading).isTrue();
        assertThat(link.ask("pushed").client.reading).isFalse();
    }

    @Test
    void theServerIsReadOnlyAsTheClientHasRoomAndTheSchedulerHearsOfIt() {
        Link link = new Link().ask("get a 5000");
        link.client.writable = false;
        assertThat(link.answer(100).server.reading).isFalse();
        timers.passMillis(60);
        assertThat(heldBack).containsExactly(true);

        link.client.writable = true;
        link.client.listener.drained();
        assertThat(link.server.reading).isTrue();
        timers.passMillis(60);
        assertThat(heldBack).containsExactly(true, false);
    }

    @Test
    void aFetchBehindOneWhoseClientHasNoRoomIsHeldBackToo() {
        Link link = new Link().ask("get a 5000").ask("get b 5000").answer(4990);
        assertThat(link.server.written).hasSize(2);
        link.client.writable = false;
        link.answer(1);
        timers.passMillis(60);

        assertThat(heldBack).containsExactly(true, true);
    }

    @Test
    void aRateCapPacesReads() {
        Link link = steered().answer(500);
        timers.passMillis(490);
        assertThat(link.server.reading).isFalse();
        timers.passMillis(20);
        assertThat(link.server.reading).isTrue();
    }

    @Test
    void noCapKeepsAClientWaitingForLong() {
        Link link = steered().answer(900_000);
        timers.passMillis(ReadPacer.WAIT_MAX_NANOS / 1_000_000);
        assertThat(link.server.reading).isTrue();
    }

    @Test
    void aLapseClearsPathClassAndPacingAtOnceForRunningAndWaitingFetches() {
        Link running = steered().answer(5000);
        Link waiting = new Link().ask("get b 500");
        session.actions().steer(fetches.get(1), CAPPED);
        assertThat(running.client.steering).isEqualTo(CAPPED);

        session.guidance().lapsed(timers.nanoTime());
        timers.passMillis(0);

        assertThat(running.client.steering).isEqualTo(Steering.DEFAULT);
        assertThat(running.server.reading).isTrue();
        assertThat(waiting.answer(10).client.steering).isEqualTo(Steering.DEFAULT);
    }

    @Test
    void aBlocksLastBytesAreNotLeftInALowClassButTheNextBlockKeepsItsOwn() {
        Link link = steered().answer(1_000_000);
        timers.passMillis(400);
        assertThat(link.client.steering).isEqualTo(CAPPED);
        timers.passMillis(200);
        assertThat(link.client.steering).isEqualTo(Steering.DEFAULT);

        link.ask("get b 10").answer(10).ask("get c 1000000");
        session.actions().steer(fetches.get(2), CAPPED);
        link.answer(1);
        timers.passMillis(1000);
        assertThat(link.client.steering).isEqualTo(CAPPED);
    }

    @Test
    void observingChangesNothingAndStillCounts() {
        Link running = steered().answer(5000).ask("get b 500");
        session.setMode(Mode.OBSERVE);
        timers.passMillis(0);
        assertThat(running.server.written).hasSize(2);
        assertThat(running.server.reading).isTrue();
        assertThat(running.client.steering).isEqualTo(Steering.DEFAULT);

        for (int i = 0; i < 3; i++) {
            assertThat(new Link().ask("get c 500").answer(1).server.written).hasSize(1);
        }
        assertThat(disk().streams()).isEqualTo(4);
    }

    @Test
    void marksAreClearedWhenTheModeChangesAndWhenTheLeaseLapses() {
        steered().answer(1_000_000);
        assertThat(clearingsOfMarks).isZero();

        session.setMode(Mode.OBSERVE);
        assertThat(clearingsOfMarks).isOne();
        session.setMode(Mode.PASS_THROUGH);
        assertThat(clearingsOfMarks).isEqualTo(2);
        session.guidance().lapsed(timers.nanoTime());
        assertThat(clearingsOfMarks).isEqualTo(3);
    }

    @Test
    void passThroughDoesNotParseNewConnections() {
        session.setMode(Mode.PASS_THROUGH);
        assertThat(new Link().ask("get a 500").ask("get b 500").server.written).hasSize(2);
        assertThat(fetches).isEmpty();
    }

    @Test
    void aConnectionThatTurnsOpaqueLetsItsRequestsGoInOrder() {
        Link link = new Link().ask("get a 500").ask("get b 500").ask("encrypt");
        assertThat(link.server.written).containsExactly("get a 500", "get b 500", "encrypt");
        assertThat(disk().streams()).isZero();
    }

    @Test
    void noOpaqueConnectionWaitsForAnother() {
        for (int i = 0; i < 100; i++) {
            assertThat(new Link().ask("encrypt").answer(1_000_000).server.reading)
                    .isTrue();
        }
    }

    @Test
    void aSchedulerThatForgetsRequestsDelaysEachOnlyUntilADeadlineFromItsArrival() {
        deaf = true;
        Link link = new Link().ask("get a 500").ask("get b 500");
        timers.passMillis(10_000);
        link.ask("get c 500");

        timers.passMillis(HoldLimit.NANOS / 1_000_000 - 10_100);
        assertThat(link.server.written).isEmpty();
        timers.passMillis(200);
        assertThat(link.server.written).containsExactly("get a 500", "get b 500");
        timers.passMillis(10_000);
        assertThat(link.server.written).hasSize(3);
        assertThat(session.counts().heldTooLong).isEqualTo(3);
    }

    @Test
    void aSchedulerThatReleasesOutOfOrderCannotReorderAStream() {
        deaf = true;
        Link link = new Link().ask("get a 500").ask("get b 500");

        session.actions().release(fetches.get(1));
        timers.passMillis(0);
        assertThat(link.server.written).isEmpty();
        session.actions().release(fetches.get(0));
        timers.passMillis(0);
        assertThat(link.server.written).containsExactly("get a 500", "get b 500");
    }

    @Test
    void aRateCapNeverHoldsBackTheReplyToAnotherTasksCall() {
        Link link = steered().answer(5000);
        assertThat(link.server.reading).isFalse();

        assertThat(link.ask("open").answer(5000).server.reading).isTrue();
    }

    @Test
    void aReleasedRequestWaitsForTheEndOfAPushedBlock() {
        deaf = true;
        Link link = new Link().ask("get a 500").ask("push");

        session.actions().release(fetches.get(0));
        timers.passMillis(0);
        assertThat(link.ask("pushed").server.written).containsExactly("push", "pushed", "get a 500");
    }

    @Test
    void aRequestForADeletedFileGoesUnchangedOnceItsConnectionHasNothingToLose() {
        Link link = new Link().ask("get a 50").ask("gone-perhaps b 10");
        timers.passMillis(5000);
        assertThat(link.server.written).containsExactly("get a 50");
        assertThat(disk().streams()).isOne();

        link.answer(50);
        timers.passMillis(2 * DoomedRequests.QUIET_NANOS / 1_000_000);
        assertThat(link.server.written).containsExactly("get a 50", "gone-perhaps b 10");
    }

    @ParameterizedTest
    @ValueSource(strings = {"gone b 10", "gone-download b 10"})
    void aRequestForADeletedFileFailsAloneAtOnce(String request) {
        Link link = new Link().ask("get a 50").ask(request);

        assertThat(link.server.written).containsExactly("get a 50");
        assertThat(link.client.written).containsExactly("failed");
        assertThat(session.heldRequests()).isZero();
    }

    @Test
    void aRequestDoesNotGoOnWaitingForItsDiskOnceItsFileIsDeleted() {
        new Link().ask("get a 500");
        new Link().ask("get b 500");
        Link link = new Link().ask("gone c 500").ask("delete");
        timers.passMillis(1000);

        assertThat(link.client.written).containsExactly("failed");
        assertThat(session.heldRequests()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"gone-perhaps b 10", "gone-perhaps-download b 10"})
    void noRequestIsFailedOnAGuess(String request) {
        Link link = new Link().ask("get a 50").ask(request);
        timers.passMillis(101_000);

        assertThat(link.server.written).containsExactly("get a 50", request);
        assertThat(link.client.written).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "No download may overtake another, so none is set aside",
            withExceptions = AssertionError.class)
    void aDownloadOfAFileThatIsPerhapsDeletedSparesABusyConnection() {
        Link link = new Link().ask("get a 50").ask("gone-perhaps-download b 10");
        timers.passMillis(1000);

        assertThat(link.server.written).containsExactly("get a 50");
    }

    @Test
    void aChangeOfModeSendsNoRequestForADeletedFileOnABusyConnection() {
        Link link = new Link().ask("get a 500").ask("gone-perhaps b 500");
        session.setMode(Mode.PASS_THROUGH);
        timers.passMillis(1000);
        assertThat(link.server.written).containsExactly("get a 500");

        link.answer(500);
        timers.passMillis(1000);
        assertThat(link.server.written).containsExactly("get a 500", "gone-perhaps b 500");
    }

    @ParameterizedTest
    @ValueSource(strings = {"gone b 10", "gone-download b 10"})
    void observingFailsARequestForADeletedFileAloneToo(String request) {
        session.setMode(Mode.OBSERVE);
        Link link = new Link().ask("get a 50").ask(request).ask("get c 50");

        assertThat(link.server.written).containsExactly("get a 50", "get c 50");
        assertThat(link.client.written).containsExactly("failed");
        assertThat(session.heldRequests()).isZero();
    }

    @Test
    void observingDelaysNoRequestOnAGuess() {
        session.setMode(Mode.OBSERVE);

        assertThat(new Link().ask("get a 50").ask("gone-perhaps b 10").server.written)
                .hasSize(2);
    }

    @Test
    void passingThroughRefusesNothingOnAConnectionThatIsStillRead() {
        Link link = new Link();
        session.setMode(Mode.PASS_THROUGH);

        assertThat(link.ask("get a 50").ask("gone b 10").server.written).hasSize(2);
    }

    @Test
    void uncheckedRequestsAreVouchedForOnlyWhileTheServerAcceptsThem() {
        Link refused = new Link().ask("unchecked a 500");
        assertThat(refused.server.written).hasSize(1);
        refused.server.listener.closed();

        new Link().ask("unchecked b 500").answer(500);
        Link believed = new Link().ask("unchecked c 500");
        believed.server.listener.closed();
        new Link().ask("unchecked d 500");
        assertThat(fetches).extracting(Fetch::isVouchedFor).containsExactly(false, true, true, false);
    }

    @Test
    void aShufflesFirstRequestWaitsAtAFullGate() {
        Link first = new Link().ask("get a 500");
        new Link().ask("get b 500");
        Link trial = new Link().ask("unchecked c 500");
        timers.passMillis(6000);
        assertThat(trial.server.written).isEmpty();

        first.answer(500);
        assertThat(trial.server.written).hasSize(1);
    }

    @Test
    void aRequestThatIsRepeatedAfterTheServerClosedItsConnectionWaitsAtAFullGate() {
        new Link().ask("unchecked a 500").answer(500);
        new Link().ask("get b 500");
        new Link().ask("get c 500");
        new Link().ask("unchecked d 500").server.listener.closed();
        assertThat(new Link().ask("unchecked d 500").server.written).isEmpty();
    }

    @Test
    void uncheckedRequestsThatComeTogetherPassTheGateOnceOneIsAccepted() {
        Link trial = new Link().ask("unchecked a 500");
        Link second = new Link().ask("unchecked b 500");
        Link third = new Link().ask("unchecked c 500");
        timers.passMillis(60);
        assertThat(second.server.written).isEmpty();

        trial.answer(100);
        timers.passMillis(60);
        assertThat(fetches).hasSize(3);
        assertThat(second.server.written.size() + third.server.written.size()).isOne();
    }

    @Test
    void aRequestThatClosesWhileItWaitsDoesNotEndAnothersTrial() {
        new Link().ask("unchecked a 500");
        Link leaving = new Link().ask("unchecked b 500");
        Link waiting = new Link().ask("unchecked c 500");
        leaving.client.listener.closed();
        timers.passMillis(1000);
        assertThat(waiting.server.written).isEmpty();
    }

    @Test
    void aTrialThatIsNeverAnsweredKeepsOthersFromTheGateForFiveSecondsAtMost() {
        new Link().ask("unchecked a 500");
        Link second = new Link().ask("unchecked b 500");
        Link third = new Link().ask("unchecked c 500");
        timers.passMillis(5060);
        assertThat(second.server.written).hasSize(1);
        assertThat(third.server.written).isEmpty();
    }

    /** As they would be if nothing more were said for a minute. */
    private Link steered() {
        Link link = new Link().ask("get a 1000000");
        session.actions().steer(fetches.get(0), CAPPED);
        return link;
    }

    private DiskStatus disk() {
        return session.scheduler().disks().get(0);
    }

    private HostScheduler overheard(HostScheduler.Actions actions) {
        Topology topology = Topology.uniform(1, 2, 1, new Rate(1000), new Rate(1000), 1);
        HostScheduler real = new PredictiveScheduler(
                SchedulerSettings.local(new Size(1L << 40), 2).scaledDown(500_000.0 / PIPELINE_BYTES),
                topology,
                0,
                actions,
                Reports.NONE);
        return (HostScheduler) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {HostScheduler.class}, (proxy, method, arguments) -> {
                    switch (method.getName()) {
                        case "requested" -> fetches.add((Fetch) arguments[0]);
                        case "heldBack" -> heldBack.add((Boolean) arguments[1]);
                        default -> {}
                    }
                    if (method.getName().equals("letPass")) {
                        return true;
                    } else if (deaf && method.getName().equals("advance")) {
                        return Long.MAX_VALUE;
                    }
                    return method.invoke(real, arguments);
                });
    }

    private final class Link {
        final FakeDuplex client = new FakeDuplex();
        final FakeDuplex server = new FakeDuplex();

        Link() {
            Relay relay = interception.serving(client, 1, server);
            relays.add(relay);
            relay.start(() -> {});
        }

        Link ask(String message) {
            client.listener.received(Unpooled.copiedBuffer(message, UTF_8));
            timers.passMillis(0);
            return this;
        }

        Link answer(int bytes) {
            server.listener.received(Unpooled.wrappedBuffer(new byte[bytes]));
            timers.passMillis(0);
            return this;
        }
    }
}
