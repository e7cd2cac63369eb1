package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.MS;
import static io.foreflow.lab.protocolsim.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.fixtures.ListedOutput;
import io.foreflow.lab.protocolsim.Weather.Impairment;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader whose peers are content with it, and which serves nobody. {@link Promises} objects to any cancellation. */
class UselessLeaderTest {
    /** Longer than a host may be silent. */
    private static final long TROUBLE_NANOS = 130 * SECOND;

    private World world;
    private ControllerMachine leader;
    private long term;
    private int shuffles;

    @AfterEach
    void end() {
        world.end();
    }

    @ParameterizedTest
    @CsvSource({"3, true, true, 4", "3, true, false, 4", "5, false, true, 4", "3, true, true, 3", "3, true, true, 1"})
    void givesWayWhenCutOffFromAgents(int replicas, boolean inward, boolean outward, int hosts) {
        begin(replicas);
        List<AgentMachine> cut = world.agents.subList(0, hosts);

        world.weather.impose(
                Impairment.cut((from, to) -> (inward && to == leader && cut.contains(from))
                        || (outward && from == leader && cut.contains(to))),
                2 * TROUBLE_NANOS);

        demandPlacementWithin(10 * SECOND);
    }

    @Test
    void givesWayWhenItsAgentsAreTooFarForALease() {
        begin(3);

        world.weather.impose(
                new Impairment((from, to) -> from == leader && to instanceof AgentMachine, 0, 0, 1, 900 * MS),
                2 * TROUBLE_NANOS);

        demandPlacementWithin(30 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void givesWayWhenOnlyItsHeartbeatsReachItsFollowers(int replicas) {
        begin(replicas);

        leader.dialler.losesBulk = true;
        // By then no follower knows that it has caught up.
        world.time.runFor(10 * SECOND);
        predict();

        demandPlacementWithin(6 * SECOND);
    }

    @ParameterizedTest
    @CsvSource({"3, 300", "3, 800", "3, 1000", "5, 1000", "5, 1300"})
    void givesWayWhenItsEntriesCrawlToItsFollowers(int replicas, long bytesPerSecond) {
        beginOnASlowLink(replicas, bytesPerSecond);

        demandPlacementWithin(20 * SECOND);
    }

    @Test
    void leadershipStaysOnASlowLinkThatLetsMostLeasesLast() {
        beginOnASlowLink(3, 2000);

        world.time.runFor(60 * SECOND);

        assertThat(world.promises.latestTerm()).isEqualTo(term);
    }

    @ParameterizedTest
    @EnumSource
    void givesWayWhenAThreadIsStuck(ControllerMachine.Part part) {
        begin(3);

        leader.threadOf(part).spend(2 * TROUBLE_NANOS);
        predict();

        demandPlacementWithin(6 * SECOND);
        assertThat(leader.controller.leadership().active()).isFalse();
    }

    @ParameterizedTest
    @EnumSource
    void aReplicaThatIsElectedWithAStuckThreadGivesWay(ControllerMachine.Part part) {
        begin(3);
        ControllerMachine sick = world.controllers.get((leader.id.index() + 1) % 3);

        sick.threadOf(part).spend(2 * TROUBLE_NANOS);
        leader.replica.resign(term, sick.id.index());
        world.time.runFor(SECOND);

        predict();
        world.time.demand("placement resumes", 6 * SECOND, () -> isPlacing(term - 1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leadershipStaysWhenEveryReplicaHasTheSameTrouble(boolean stuck) {
        begin(3);

        if (stuck) {
            world.controllers.forEach(
                    each -> each.threadOf(ControllerMachine.Part.PLANNING).spend(TROUBLE_NANOS));
        } else {
            world.weather.impose(Impairment.cut((from, to) -> from instanceof AgentMachine), 60 * SECOND);
        }
        world.time.runFor(TROUBLE_NANOS + 5 * SECOND);

        assertThat(world.promises.latestTerm()).isEqualTo(term);
        assertThat(isPlacing(term - 1)).isTrue();
    }

    @Test
    void leadershipStaysWhenEveryLedgerIsStuck() {
        begin(3);

        world.controllers.forEach(
                each -> each.threadOf(ControllerMachine.Part.LEDGER).spend(60 * SECOND));
        predict();
        world.time.runFor(65 * SECOND);

        assertThat(world.promises.latestTerm()).isEqualTo(term);
    }

    @ParameterizedTest
    @CsvSource({
        "3, 0, 3, 100", "3, 0, 3, 150", "3, 0, 3, 400", "3, 0, 3, 1500", "3, 0, 3, 5000", "3, 0, 1, 400",
        "3, 0, 1, 5000", "3, 0, 2, 400", "3, 1, 2, 400", "3, 1, 2, 5000", "5, 1, 3, 400", "5, 0, 2, 400"
    })
    void leadershipStaysOnSlowDisks(int replicas, int firstAfterLeader, int slowDisks, long syncMillis) {
        begin(replicas);
        predictForAMinute();

        for (int i = 0; i < slowDisks; i++) {
            world.controllers.get((leader.id.index() + firstAfterLeader + i) % replicas).disk.slownessNanos =
                    syncMillis * MS;
        }
        world.time.runFor(60 * SECOND);
        world.controllers.forEach(each -> each.disk.slownessNanos = 0);

        world.time.demand("placement resumes", 20 * SECOND, () -> isPlacing(term - 1));
        assertThat(world.promises.latestTerm()).isEqualTo(term);
    }

    @Test
    void leadershipStaysWhenTheLedgerIsFull() {
        begin(3, 10);

        Shuffle large = Shuffle.of("large", 0);
        world.agents.forEach(agent -> agent.observe(scheduler -> scheduler.outputWritten(
                new ListedOutput(large, agent.id.index(), 0, 20, partition -> 10_000), world.time.now())));
        world.time.runFor(60 * SECOND);

        assertThat(world.agents).noneMatch(agent -> agent.receiver.isLeased(world.time.now()));
        assertThat(world.promises.latestTerm()).isEqualTo(term);
    }

    @Test
    void givesWayAtOnceAfterHandoversThatMendedNothing() {
        begin(3);
        world.weather.impose(
                new Impairment((from, to) -> from instanceof AgentMachine, 0, 0, 1, 170 * MS, 180 * MS), 240 * SECOND);
        world.time.runFor(245 * SECOND);
        term = world.promises.latestTerm();
        leader = world.leader().orElseThrow();

        world.weather.impose(Impairment.cut((from, to) -> from instanceof AgentMachine && to == leader), TROUBLE_NANOS);

        world.time.demand("another replica serves", 10 * SECOND, () -> world.allLeasedAfter(term));
    }

    @Test
    void aDistantReplicaGivesWayAsSoonEachTimeThatItIsElected() {
        begin(3);
        moveLeaderFromAgents(200);

        for (int election = 0; election < 5; election++) {
            world.time.demand("another replica serves", 15 * SECOND, () -> world.allLeasedAfter(term));
            world.time.runFor(SECOND);
            term = world.promises.latestTerm();
            world.leader().orElseThrow().replica.resign(term, leader.id.index());
            world.time.demand("it leads again", 2 * SECOND, leader::leads);
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 200", "true, 200", "false, 140", "true, 140", "false, 900", "true, 900"})
    void neitherSlowDisksNorAFullLedgerExcuseADistantLeader(boolean full, long delayMillis) {
        begin(3, full ? 1 : Long.MAX_VALUE);
        predictForAMinute();
        world.controllers.forEach(each -> each.disk.slownessNanos = full ? 0 : 40 * MS);

        moveLeaderFromAgents(delayMillis);

        world.time.demand("another replica leads", 15 * SECOND, () -> world.promises.latestTerm() > term);
    }

    @Test
    void leadershipStaysWhileAPlannerWorksOffSecondsOfBacklog() {
        begin(3);

        leader.planSlowly(8 * SECOND);
        world.time.runFor(20 * SECOND);

        assertThat(world.promises.latestTerm()).isEqualTo(term);
        assertThat(isPlacing(term - 1)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40})
    void givesWayWhenItsPlannerNeverCatchesUp(long syncMillis) {
        begin(3);
        predictForAMinute();
        world.controllers.forEach(each -> each.disk.slownessNanos = syncMillis * MS);

        leader.planSlowly(TROUBLE_NANOS);

        world.time.demand("another replica leads", 15 * SECOND, () -> world.promises.latestTerm() > term);
    }

    @Test
    void leadershipStaysWithOneSlowDiskOfTheTwoThatAreLeft() {
        begin(3);
        predictForAMinute();

        world.weather.impose(
                Impairment.betweenControllers(List.of(world.controllers.get((leader.id.index() + 1) % 3))),
                TROUBLE_NANOS);
        leader.disk.slownessNanos = 400 * MS;
        world.time.runFor(60 * SECOND);

        assertThat(world.promises.latestTerm()).isEqualTo(term);
    }

    @Test
    void theIdleDiskOfAReplicaThatHearsNoLeaderDoesNotCountAsQuick() {
        begin(3);
        predictForAMinute();
        ControllerMachine deaf = world.controllers.get((leader.id.index() + 1) % 3);

        world.weather.impose(
                Impairment.cut((from, to) -> from instanceof ControllerMachine && to == deaf), TROUBLE_NANOS);
        world.controllers.get((leader.id.index() + 2) % 3).disk.slownessNanos = 400 * MS;
        world.time.runFor(60 * SECOND);

        assertThat(world.promises.latestTerm()).isEqualTo(term);
    }

    @ParameterizedTest
    @EnumSource
    void slowDisksDoNotExcuseAStuckThread(ControllerMachine.Part part) {
        begin(3);
        predictForAMinute();
        world.controllers.forEach(each -> each.disk.slownessNanos = 100 * MS);
        world.time.runFor(2 * SECOND);

        leader.threadOf(part).spend(2 * TROUBLE_NANOS);

        world.time.demand("another replica leads", 6 * SECOND, () -> world.promises.latestTerm() > term);
    }

    @Test
    void disksThatWereSlowOnceDoNotExcuseALeaderThatSendsNoEntries() {
        begin(3);
        world.controllers.forEach(each -> each.disk.slownessNanos = SECOND);
        predict();
        world.time.runFor(1500 * MS);
        world.controllers.forEach(each -> each.disk.slownessNanos = 0);

        leader.dialler.losesBulk = true;
        predict();

        demandPlacementWithin(10 * SECOND);
    }

    @Test
    void keepsTheTransfersOfAHostThatOnlyItsFollowersReach() {
        begin(3);

        // Each replica lacks one host, so none would do better.
        world.weather.impose(
                Impairment.cut((from, to) -> from instanceof AgentMachine
                        && to instanceof ControllerMachine
                        && from.id.index() == (to.id.index() + 3 - leader.id.index()) % 3),
                2 * TROUBLE_NANOS);
        world.time.runFor(TROUBLE_NANOS);

        assertThat(world.promises.latestTerm()).isEqualTo(term);
        assertThat(leader.controller.ledger().size()).isEqualTo(shuffles);
    }

    /** With the shorter delays, a lease comes and goes. */
    @ParameterizedTest
    @CsvSource({"1, true", "160, false"})
    void keepsLeadershipAndTheTransfersOfAHostThatIsTooFarForALease(long delayMinMillis, boolean mayHaveALease) {
        begin(3);
        AgentMachine far = world.agents.get(0);

        world.weather.impose(
                new Impairment((from, to) -> from == leader && to == far, 0, 0, 1, delayMinMillis * MS, 900 * MS),
                2 * TROUBLE_NANOS);
        world.time.runFor(TROUBLE_NANOS);

        if (!mayHaveALease) {
            assertThat(far.receiver.isLeased(world.time.now())).isFalse();
        }
        assertThat(world.promises.latestTerm()).isEqualTo(term);
        assertThat(leader.controller.ledger().size()).isEqualTo(shuffles);
    }

    private void begin(int replicas) {
        begin(replicas, Long.MAX_VALUE);
    }

    private void begin(int replicas, long transfersMax) {
        world = new World(1, replicas);
        world.transfersMax = transfersMax;
        leader = world.startFor(5 * SECOND);
        term = leader.controller.leadership().term();
        predict();
        world.time.demand("placement begins", SECOND, () -> isPlacing(term - 1));
    }

    private void moveLeaderFromAgents(long delayMillis) {
        world.weather.impose(
                new Impairment(
                        (from, to) -> from instanceof AgentMachine && to == leader,
                        0,
                        0,
                        1,
                        delayMillis * MS,
                        (delayMillis + 1) * MS),
                2 * TROUBLE_NANOS);
    }

    private void beginOnASlowLink(int replicas, long bytesPerSecond) {
        begin(replicas);
        leader.dialler.bulkBytesPerSecond = bytesPerSecond;
        predictForAMinute();
    }

    private void predictForAMinute() {
        for (long at = 0; at < 60 * SECOND; at += 200 * MS) {
            world.time.after(at, this::predict);
        }
    }

    /** One more transfer from host 0, which is never fetched. */
    private void predict() {
        Shuffle shuffle = Shuffle.of("job" + shuffles++, 0);
        world.agents.get(0).observe(scheduler -> {
            scheduler.outputWritten(new ListedOutput(shuffle, 0, 0, 1, partition -> 10_000), world.time.now());
        });
        world.time.after(
                100 * MS,
                () -> world.agents.get(3).observe(scheduler -> scheduler.reducerSeen(shuffle, 0, 1, world.time.now())));
    }

    private void demandPlacementWithin(long limitNanos) {
        world.time.demand("another replica serves", limitNanos, () -> world.allLeasedAfter(term));
        long next = world.promises.latestTerm();
        long live = world.leader().orElseThrow().controller.ledger().size();
        predict();
        world.time.runFor(TROUBLE_NANOS);

        assertThat(world.promises.latestTerm()).isEqualTo(next);
        assertThat(world.leader().orElseThrow().controller.ledger().size()).isGreaterThan(live);
    }

    private boolean isPlacing(long afterTerm) {
        return world.allLeasedAfter(afterTerm)
                && world.leader().orElseThrow().controller.ledger().size() > 0;
    }
}
