package io.foreflow.agent.hooks;

import static io.foreflow.agent.hooks.HookedHost.CLIENT;
import static io.foreflow.agent.hooks.ToyCalls.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.hooks.HookedHost.Server;
import io.foreflow.agent.scheduler.HoldLimit;
import io.foreflow.agent.session.Mode;
import io.foreflow.agent.session.Session;
import io.foreflow.agent.session.Trial;
import io.foreflow.hook.protocol.BlockCall;
import io.foreflow.hook.protocol.Events;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the agent makes of a hook that tells the truth. */
class HooksTest {
    private final HookedHost host = new HookedHost();
    private final Session session = host.session;
    private final Server server = host.service();

    @Test
    void whatIsMeantToPassThroughIsNoProblem() {
        session.setMode(Mode.PASS_THROUGH);
        server.open(1, "app", 0, 100_000);
        host.timers.passMillis(3000);
        server.open(2, "app", 0, 100_000);

        assertThat(host.hooks.unmanagedProblem()).isEmpty();
    }

    @Test
    void fetchesThatStayUnmanagedAreAProblemUntilTheyAreManagedAgain() {
        host.calls.timesOut = true;
        server.fetch(1, "app", 50).agent.ended(1);
        host.timers.passMillis(3000);
        assertThat(host.hooks.unmanagedProblem()).as("of one list").isEmpty();

        server.fetch(2, "app", 50).agent.ended(2);
        host.timers.passMillis(60_000);
        assertThat(host.hooks.status().unmanaged()).containsExactly("app");
        assertThat(host.hooks.unmanagedProblem().orElseThrow()).startsWith("those of app,");

        host.calls.timesOut = false;
        server.fetch(3, "app", 1);
        assertThat(host.hooks.unmanagedProblem()).isEmpty();
    }

    @Test
    void outputsThatKeepComingWithNoHookAreAProblemUntilOneConnects() {
        HookedHost bare = new HookedHost();
        for (int second = 0; second < 4; second++) {
            bare.hooks.sampled(5);
            bare.timers.passMillis(1000);
        }
        assertThat(bare.hooks.absenceProblem())
                .as("of outputs that were left behind")
                .isEmpty();

        bare.hooks.sampled(6);
        assertThat(bare.hooks.absenceProblem()).isPresent();

        Server worker = bare.service();
        assertThat(bare.hooks.absenceProblem())
                .as("beside a worker with no service")
                .isPresent();

        worker.agent.serving("toy", "1");
        assertThat(bare.hooks.absenceProblem()).isEmpty();
    }

    @Test
    void shuffleLoadsThatKeepFailingAreAProblemUntilTheyWorkAgain() {
        HookedHost cold = new HookedHost(true);
        Server service = cold.service();
        cold.failsLoads = true;
        for (int stream = 0; stream < 5; stream++) {
            service.fetch(stream, "app" + stream, 1);
            cold.timers.passMillis(1000);
            service.agent.ended(stream);
        }
        assertThat(cold.session.loadProblem().orElseThrow()).contains("on disk 0");

        cold.failsLoads = false;
        cold.timers.passMillis(60_000);
        service.fetch(5, "other", 1);
        cold.timers.passMillis(1000);
        assertThat(cold.session.loadProblem()).isEmpty();
    }

    @Test
    void aFewUnmanagedFetchesAmongManyAreNoProblem() {
        for (int stream = 0; stream <= 60; stream++) {
            host.calls.timesOut = stream % 10 == 0;
            server.fetch(stream, "app", 1).agent.ended(stream);
            host.timers.passMillis(100);
        }

        assertThat(host.hooks.unmanagedProblem()).isEmpty();
    }

    @Test
    void aTrialFreesWhatOtherApplicationsHaveOpen() {
        server.fetch(1, "other", 3).open(2, "other", 9, 3);
        assertThat(server.released(1)).isOne();

        session.setTrial(Trial.parse("canary"));
        assertThat(server.released(1)).isEqualTo(3);

        IntStream.range(0, 3).forEach(chunk -> server.agent.asked(2, chunk, true, false));
        assertThat(server.said().released(2)).isEqualTo(3);
    }

    @Test
    void oneApplicationsUnusedStreamsLeaveRoomForAnothers() {
        server.open(1, "greedy", 0, 10);
        for (int stream = 2; stream < 2000; stream++) {
            server.agent.opened(1, stream, 10, 0, 0, ToyCalls.call("greedy", 0, 10));
        }

        assertThat(server.fetch(5000, "app", 20).released(5000)).isOne();
    }

    @Test
    void aServersDeathIsWorkedOffInShortTurns() {
        IntStream.range(0, 80).forEach(stream -> server.fetch(stream, "app", 100));

        server.agent.closed("it has gone");
        assertThat(session.counts().abandoned).isLessThan(2000);

        host.timers.passMillis(0);
        assertThat(session.counts().abandoned).isEqualTo(8000);
        assertThat(session.heldRequests()).isZero();
    }

    @Test
    void aHookThatHasFoundNoServerIsNotCounted() {
        host.new Server(0, true).replayed();
        server.agent.serving("toy", "1.0");

        assertThat(host.hooks.status().working()).isOne();
    }

    @Test
    void aLongLookForFilesHoldsOneRequestBrieflyAndThoseAfterItNotAtAll() {
        host.calls.slow = true;
        server.fetch(1, "app", 2);
        host.timers.passMillis(200);

        assertThat(server.isFree(1)).isTrue();
        assertThat(server.fetch(2, "app", 1).isFree(2)).isTrue();

        host.calls.finishLookups();
        assertThat(host.fetches).hasSize(3);
        assertThat(session.heldRequests()).as("since the server has them").isZero();
    }

    @Test
    void noRequestWaitsForFilesThatWereNotFoundBefore() {
        server.fetch(1, "deleted", 1);
        host.calls.slow = true;

        assertThat(server.fetch(2, "deleted", 1).isFree(2)).isTrue();
    }

    @Test
    void requestsWaitForTheDisk() {
        server.fetch(1, "app", 1).fetch(2, "app", 1).fetch(3, "app", 1);
        assertThat(server.released(2)).isOne();
        assertThat(server.released(3)).isZero();
        assertThat(session.heldRequests()).isOne();

        assertThat(server.answer(1, 0).released(3)).isOne();
        assertThat(host.traffic().managedBytes()).isEqualTo(BLOCK_BYTES);
        assertThat(host.fetches).allMatch(fetch -> fetch.destination() == 1);
    }

    @Test
    void theNextBlockIsReleasedAsTheLastNearsItsEnd() {
        assertThat(server.fetch(1, "app", 3).released(1)).isOne();

        server.agent.progress(1, 0, BLOCK_BYTES - 50);
        assertThat(server.said().released(1)).isEqualTo(2);
        assertThat(server.answer(1, 0).released(1)).isEqualTo(2);
        assertThat(session.counts().servedBytes).isEqualTo(BLOCK_BYTES);
    }

    @Test
    void fetchesToDiskKeepOneOrderAcrossTheirStreams() {
        server.open(1, "app", 9, 2);
        server.agent.opened(1, 2, 1, 0, 0, ToyCalls.call("app", 1, 1));
        server.agent.asked(1, 0, true, true);
        server.agent.asked(1, 1, true, true);
        server.agent.asked(2, 0, true, true);

        assertThat(server.said().released(2)).isZero();
        assertThat(server.answer(1, 0).released(2)).isZero();
        assertThat(server.answer(1, 1).released(2)).isOne();
    }

    @Test
    void whatTheHookLetsGoByItselfTakesItsPlaceAtTheDisk() {
        server.fetch(1, "app", 1).fetch(2, "app", 1).fetch(3, "app", 1);

        server.agent.passed(3, 0, Events.Reason.LEASE);
        server.said();

        assertThat(session.heldRequests()).isZero();
        assertThat(host.disk().streams()).isEqualTo(3);
        assertThat(host.hooks.status().letGo()).containsEntry("lease", 1L);
    }

    @Test
    void requestsThatComeWhileTheirFilesAreLookedForAreScheduledAfterwards() {
        host.calls.slow = true;
        server.fetch(1, "app", 3);
        server.agent.passed(1, 0, Events.Reason.LEASE);
        server.answer(1, 0);
        assertThat(host.fetches).isEmpty();

        host.calls.finishLookups();

        assertThat(server.said().released(1)).isEqualTo(2);
        assertThat(host.fetches).hasSize(2);
        assertThat(host.disk().remainingBytes()).isEqualTo((3L * ToyCalls.PARTITIONS - 1) * BLOCK_BYTES);
    }

    @Test
    void whatHasNoKnownFilesIsFreedAndCountedAsUnlabelled() {
        server.fetch(1, "deleted", 1).answer(1, 0);
        server.agent.opened(1, 2, 1, 0, 0, new byte[] {1});

        assertThat(server.isFree(1)).isTrue();
        assertThat(server.isFree(2)).isTrue();
        assertThat(host.traffic().unlabelledBytes()).isEqualTo(BLOCK_BYTES);
    }

    @Test
    void aStreamThatTheSchedulerLetsPassIsFreedBeforeItsFirstRequest() {
        host.answers.put("letPass", true);
        assertThat(server.open(1, "app", 0, 2).isFree(1)).isTrue();

        server.agent.asked(1, 0, false, false);
        server.agent.asked(1, 1, false, false);
        server.answer(1, 0).agent.ended(1);

        assertThat(host.fetches).isEmpty();
        assertThat(host.traffic().managedBytes()).isEqualTo(BLOCK_BYTES);
        assertThat(session.counts().abandoned).isOne();
    }

    @Test
    void aServerThatDiesLeavesNothingBehind() {
        server.fetch(1, "app", 2).fetch(2, "app", 2);
        Server other = host.service().fetch(1, "app", 1);
        other.agent.serving("toy", "1.0");
        assertThat(other.released(1)).isZero();

        server.agent.closed("it has gone");

        assertThat(other.said().released(1)).isOne();
        assertThat(session.counts().abandoned).isEqualTo(4);
        assertThat(host.hooks.status().working()).isOne();
        assertThat(host.hooks.connections()).isOne();
    }

    @Test
    void aSlowReaderIsToldFromASlowDisk() {
        server.fetch(1, "app", 1).agent.heldBack(1, true);
        host.timers.passMillis(1000);

        assertThat(host.heard).contains("heldBack");
        assertThat(session.meter().sample(host.timers.nanoTime()).getWaits().getSendingMicros())
                .isEqualTo(1_000_000);
    }

    @Test
    void aHookGetsNoLeaseUntilItHasSaidAllThatItRemembers() {
        Server late = host.new Server(0, true);
        host.timers.passMillis(100);
        assertThat(late.renewals).isEmpty();

        assertThat(late.replayed().renewals).containsExactly(new Server.Renewal(true, 0, 0));
    }

    @Test
    void observingHoldsNothingAndTimesEverything() {
        server.fetch(1, "app", 2);
        session.setMode(Mode.OBSERVE);
        assertThat(server.nextRenewal().hold()).isFalse();
        assertThat(server.released(1)).isEqualTo(2);

        server.fetch(2, "app", 1).answer(2, 0);
        assertThat(host.traffic().observedBytes()).isEqualTo(BLOCK_BYTES);
    }

    @Test
    void passingThroughOnlyCountsBytes() {
        session.setMode(Mode.PASS_THROUGH);
        server.fetch(1, "app", 1).answer(1, 0);

        assertThat(server.nextRenewal().hold()).isFalse();
        assertThat(host.calls.looks).isZero();
        assertThat(host.traffic().passThroughBytes()).isEqualTo(BLOCK_BYTES);
    }

    @Test
    void aBusyServerHoldsNothingWhileThereIsNothingToGain() {
        host.answers.put("hasNothingToGain", true);
        host.answers.put("letPass", true);
        assertThat(server.nextRenewal().hold()).as("while it is quiet").isTrue();
        IntStream.range(0, Hooks.BUSY_ANSWERS).forEach(chunk -> server.answer(9, chunk));
        assertThat(server.nextRenewal().hold()).isFalse();

        server.agent.connected(1, "toy", HookedHost.SERVER, CLIENT);
        server.agent.opened(1, 1, 1, 0, 0, ToyCalls.call("app", 0, 1));
        server.agent.asked(1, 0, false, false);
        server.agent.answered(1, 0, BLOCK_BYTES);
        server.agent.ended(1);
        assertThat(server.said().released(1))
                .as("orders for a stream that is over")
                .isZero();
    }

    @Test
    void aQuietServerHoldsNothingAndIsSeldomWokenWhileNoBlockWouldBeHeld() {
        host.answers.put("wouldHoldNothing", true);
        assertThat(server.nextRenewal().hold()).isFalse();
        server.renewals.clear();

        host.timers.passMillis(10_000);

        assertThat(server.renewals).hasSizeBetween(10, 20).noneMatch(HookedHost.Server.Renewal::hold);
    }

    @Test
    void aQuietServerThatHoldsNothingStillTellsOfEachCallBeforeItsFilesCanBeDeleted() {
        host.answers.put("wouldHoldNothing", true);

        assertThat(server.nextRenewal()).matches(renewal -> !renewal.hold() && renewal.gatherMillis() == 0);
    }

    @Test
    void aHundredAnswersASecondDoNotMakeARestingServerBusy() {
        host.answers.put("wouldHoldNothing", true);
        host.timers.passMillis(1010);

        IntStream.range(0, Hooks.BUSY_ANSWERS).forEach(chunk -> server.answer(9, chunk));
        host.timers.passMillis(1000);

        assertThat(server.renewals).isNotEmpty().allMatch(renewal -> renewal.gatherMillis() == 0);
    }

    @Test
    void theFirstEventThatGivesSomethingToGainEndsARest() {
        host.answers.put("wouldHoldNothing", true);
        host.timers.passMillis(1010);
        server.renewals.clear();

        host.answers.put("wouldHoldNothing", false);
        server.open(1, "app", 0, 1);
        assertThat(server.renewals).as("at once").isNotEmpty();
        host.timers.passMillis(200);

        assertThat(server.renewals).hasSizeGreaterThanOrEqualTo(10).allMatch(HookedHost.Server.Renewal::hold);
    }

    @Test
    void anIdleServersLeaseIsRenewedHalfAsOftenUntilItsNextRequest() {
        host.timers.passMillis(11_000);
        server.renewals.clear();
        host.timers.passMillis(400);
        assertThat(server.renewals).hasSize(10).allMatch(HookedHost.Server.Renewal::hold);

        server.fetch(1, "app", 3);
        host.timers.passMillis(11_000);
        server.renewals.clear();
        host.timers.passMillis(400);
        assertThat(server.renewals).hasSize(20);
    }

    @Test
    void aHookThatComesDuringARestKeepsItsLease() {
        server.agent.closed("it has ended");
        host.timers.passMillis(1010);

        HookedHost.Server next = host.service();
        host.timers.passMillis(200);

        assertThat(next.renewals).hasSizeGreaterThanOrEqualTo(10).allMatch(HookedHost.Server.Renewal::hold);
    }

    @Test
    void aDataNodeTellsOfReadsOnlyWhileSomeDiskMaySeek() {
        host.answers.put("wouldHoldNothing", true);
        HookedHost.Server dataNode = host.service();
        dataNode.agent.serving(BlockCall.FRAMEWORK, "3.4.1");
        assertThat(dataNode.nextRenewal().hold()).isTrue();

        host.mayHaveTablesToSchedule = false;
        host.answers.put("wouldHoldNothing", false);
        host.timers.passMillis(100);
        assertThat(dataNode.nextRenewal().hold()).isFalse();

        host.answers.put("wouldHoldNothing", true);
        host.timers.passMillis(1000);
        host.mayHaveTablesToSchedule = true;
        host.timers.passMillis(Session.RESTING_TICK_NANOS / 1_000_000);
        assertThat(dataNode.nextRenewal().hold()).isTrue();
    }

    @Test
    void onlyABusyServerGathersItsEventsWhileItHoldsRequests() {
        assertThat(server.nextRenewal().gatherMillis()).isZero();
        IntStream.range(0, Hooks.BUSY_ANSWERS).forEach(chunk -> server.answer(9, chunk));

        assertThat(server.nextRenewal()).satisfies(renewal -> {
            assertThat(renewal.hold()).isTrue();
            assertThat(renewal.gatherMillis()).isBetween(1, 2);
        });
    }

    @Test
    void aFailedSchedulerHoldsNothing() {
        server.fetch(1, "app", 3);
        host.answers.put("advance", new IllegalStateException("a mistake"));
        host.timers.passMillis(50);

        assertThat(server.released(1)).isEqualTo(3);
        assertThat(server.nextRenewal().hold()).isFalse();
    }

    @Test
    void aSchedulerThatForgetsARequestHoldsItOnlyUntilTheLimit() {
        host.answers.put("advance", Long.MAX_VALUE);
        server.fetch(1, "app", 1);
        host.timers.passMillis(HoldLimit.nanosFor(host.fetches.get(0)) / 1_000_000 - 100);
        assertThat(server.released(1)).isZero();

        host.timers.passMillis(200);
        assertThat(server.released(1)).isOne();
    }

    @Test
    void aTrialLeavesOtherApplicationsAlone() {
        host.calls.write("other", 0);
        session.setTrial(Trial.parse("canary"));
        host.calls.write("other", 1);
        server.fetch(1, "other", 2).answer(1, 0).fetch(2, "canary", 2);

        assertThat(server.isFree(1)).isTrue();
        assertThat(server.released(2)).isOne();
        assertThat(host.traffic().passThroughBytes()).isEqualTo(BLOCK_BYTES);
        long outputBytes = (long) ToyCalls.PARTITIONS * BLOCK_BYTES;
        assertThat(host.disk().remainingBytes()).isEqualTo(2 * outputBytes);

        session.setTrial(Trial.ALL);
        assertThat(host.disk().remainingBytes()).isEqualTo(4 * outputBytes);
    }

    @Test
    void theStatusSaysWhyAHookHasStoodAside() {
        server.agent.serving("toy", "1.0");
        server.agent.stoodAside("toy", false, "a socket takes no mark");
        assertThat(host.hooks.status().working()).isOne();
        assertThat(host.hooks.problem()).isEmpty();

        server.agent.stoodAside("toy", true, "version\n9");
        assertThat(host.hooks.status().working()).isZero();
        assertThat(host.hooks.problem()).contains("that of process 4242 leaves toy alone: version\\x0a9");
    }

    @Test
    void aWorkerWhoseLaunchesCannotBeChangedIsNeverShownAsSteeringTasks() {
        server.agent.steersTasks();
        server.agent.stoodAside("tasks", false, "one job's options");
        assertThat(host.hooks.status().steersTasks()).isTrue();

        server.agent.stoodAside("tasks", true, "this is Spark 5.0.0");
        host.timers.passMillis(25 * 3_600_000);
        server.agent.alive();

        assertThat(host.hooks.status().steersTasks()).isFalse();
        assertThat(host.hooks.status().unsteeredTasks()).containsExactly("this is Spark 5.0.0");
    }

    @Test
    void aServiceThatFreezesOrEndsIsAProblemButAnExecutorIsNot() {
        server.agent.alive();
        host.timers.passMillis(31_000);
        assertThat(host.hooks.serviceProblem()).isEmpty();

        server.agent.accepted("toy", 0, new byte[0]);
        server.agent.alive();
        host.timers.passMillis(29_000);
        assertThat(host.hooks.serviceProblem()).isEmpty();
        host.timers.passMillis(2000);
        assertThat(host.hooks.serviceProblem().orElseThrow()).contains("stood still");

        server.agent.closed("it was killed");
        host.timers.passMillis(31_000);
        assertThat(host.hooks.serviceProblem().orElseThrow()).contains("has ended");
        host.service().agent.serving("toy", "1");
        assertThat(host.hooks.serviceProblem()).isEmpty();
    }

    @Test
    void aServerOfAFrameworkWhoseFilesAreNotWatchedIsNamed() {
        server.agent.serving("tez", "1.0");

        assertThat(host.hooks.problem().orElseThrow()).contains("not set to watch");
        assertThat(host.hooks.status().working()).isZero();
    }

    @Test
    void anAgentThatIsShortOfCoresHoldsNothingUntilItHasThemAgain() {
        assertThat(holdsAfterWaiting(40, 60)).as("on a host that is only busy").isTrue();
        assertThat(holdsAfterWaiting(75, 2)).as("as in a start").isTrue();
        assertThat(holdsAfterWaiting(90, 2)).isFalse();
        assertThat(holdsAfterWaiting(40, 2)).as("before it has caught up").isFalse();
        assertThat(holdsAfterWaiting(0, 2)).isTrue();
    }

    private boolean holdsAfterWaiting(int percent, int seconds) {
        for (int tenth = 0; tenth < 10 * seconds; tenth++) {
            host.coreWaitNanos += percent * 1_000_000L;
            host.timers.passMillis(100);
        }
        return server.nextRenewal().hold();
    }
}
