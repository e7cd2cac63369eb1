package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.MS;
import static io.foreflow.lab.protocolsim.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.ledger.Completeness;
import io.foreflow.controller.raft.Terms;
import io.foreflow.lab.protocolsim.Violation.Promise;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/**
 * More disks are lost than the vote floor covers, so the cluster forgets terms and transfers. Agents and switches run on,
 * and must come to follow it without accepting an older epoch.
 */
class GoingBackTest {
    private final List<Violation> violations = new ArrayList<>();
    private Instant clock = Instant.EPOCH;
    private World world;
    private List<MemoryDisk> backups;

    static Stream<Long> seeds() {
        return Stream.iterate(0L, seed -> seed + 1).limit(Long.getLong("seeds", 20));
    }

    private void start(long seed, Sabotage sabotage) {
        world = new World(seed, seed % 2 == 0 ? 3 : 5, sabotage, violations::add);
        world.transfersMax = Long.MAX_VALUE;
        world.nodes().forEach(Node::start);
        world.time.runFor(2 * SECOND);
        backups = world.controllers.stream().map(each -> each.disk.copy()).toList();
    }

    @AfterEach
    void end() {
        world.end();
    }

    private void failOver() {
        ControllerMachine leader = world.leader().orElseThrow();
        leader.life.pause(SECOND);
        world.time.runFor(2 * SECOND);
    }

    private void strike(Loss loss) {
        loss.strike(world, backups, clock);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void inAnyOrderAndAmongReplacementsEveryNodeFollowsAgainAndJobsEnd(long seed) {
        start(seed, Sabotage.NONE);
        for (int round = 0; round < 4; round++) {
            failOver();
            if (world.time.chance(0.5)) {
                ControllerMachine next = new ControllerMachine(world, world.time.random.nextInt(backups.size()));
                new Replacements(world).byName(next, 100 * MS);
                world.time.runFor(4 * SECOND);
            }
            world.jobs.submit();
            world.time.runFor(200 * MS);
            long held = world.leader().orElseThrow().replica.status().term();

            strike(Loss.values()[world.time.random.nextInt(Loss.values().length)]);

            world.time.demand("every node follows a later term", 5 * SECOND, () -> world.allLeasedAfter(held));
            assertThat(world.leader().orElseThrow().replica.status().term()).isLessThan(Terms.CLAIM_MAX);
        }
        world.time.demand("jobs end", 90 * SECOND, world.jobs::areDone);
        world.time.demand("every ledger empties", 40 * SECOND, world::areLedgersEmpty);
        assertThat(violations).noneMatch(violation -> violation.getMessage().matches(".* accepts .* after .*"));
        world.time.demand("agents confirm the ledger", SECOND, () -> world.leaderSays(Completeness.COMPLETE));
        assertThat(violations).noneMatch(violation -> violation.promise == Promise.COMPLETENESS);
    }

    @Test
    @ExpectedToFail(value = "only the absent agent still knows of it", withExceptions = AssertionFailedError.class)
    void anAcknowledgedTransferOutlastsTheDisksWhileItsAgentIsAway() {
        start(0, Sabotage.NONE);
        AgentMachine holder = world.agents.get(0);
        world.jobs.leaveWaiting(holder);
        world.time.runFor(SECOND);
        world.time.demand(
                "it is in the ledger",
                SECOND,
                () -> world.leader().orElseThrow().controller.ledger().size() == 1);
        holder.life.pause(10 * SECOND);

        strike(Loss.ALL_EMPTIED);
        world.time.runFor(5 * SECOND);

        assertThat(world.leader().orElseThrow().controller.ledger().size()).isEqualTo(1);
    }

    /** The directories that come back have committed what the cluster has since forgotten, and written over. */
    @ParameterizedTest
    @CsvSource({"0, 1, 0", "0, 2, 0", "1, 2, 0", "1, 3, 0", "0, 1, 1", "0, 2, 1", "1, 3, 1"})
    void directoriesOfAnAbandonedHistoryStopAndSayWhatToDo(long seed, int count, int jobsSince) {
        start(seed, Sabotage.NONE);
        runJobs(2 + 2 * jobsSince);
        List<MemoryDisk> abandoned =
                world.controllers.stream().map(each -> each.disk.copy()).toList();
        strike(Loss.RECOVERED_FROM_A_BACKUP);
        world.time.runFor(3 * SECOND);
        runJobs(jobsSince);
        ControllerMachine leader = world.leader().orElseThrow();
        List<ControllerMachine> returning = othersThan(leader, count);
        List<String> reasons = new ArrayList<>();

        for (ControllerMachine each : returning) {
            each.kill(true);
            each.disk = abandoned.get(each.id.index());
            assertThat(each.disk.recover().snapshot().getIndex())
                    .isGreaterThanOrEqualTo(leader.replica.status().snapshotIndex());
            each.onRefusal = refusal -> reasons.add(refusal.getMessage());
            each.start();
        }
        world.time.runFor(5 * SECOND);

        assertThat(reasons).isNotEmpty().allMatch(reason -> reason.contains("Empty it"));
        assertThat(returning)
                .noneMatch(each -> each.life.isAlive() && each.replica.status().caughtUp());
        if (count > backups.size() / 2) {
            leader.kill(false);
            leader.disk.store(leader.disk.recover().recovered(clock));
        }
        returning.forEach(each -> each.kill(false));
        returning.forEach(each -> each.disk = new MemoryDisk(world.time));
        world.controllers.forEach(Node::start);
        world.time.demand("every node follows", 5 * SECOND, () -> world.allLeasedAfter(0));
        runJobs(1);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 2", "1, 3"})
    void directoriesOfAnAbandonedHistoryAreOverwrittenByALongerOne(long seed, int count) {
        start(seed, Sabotage.NONE);
        runJobs(2);
        List<MemoryDisk> abandoned =
                world.controllers.stream().map(each -> each.disk.copy()).toList();
        strike(Loss.RECOVERED_FROM_A_BACKUP);
        world.time.runFor(3 * SECOND);
        ControllerMachine leader = world.leader().orElseThrow();
        List<ControllerMachine> returning = othersThan(leader, count);
        for (MemoryDisk old : abandoned) {
            while (leader.replica.status().snapshotIndex()
                    <= old.recover().snapshot().getIndex()) {
                runJobs(1);
            }
        }
        long term = leader.replica.status().term();

        for (ControllerMachine each : returning) {
            each.kill(true);
            each.disk = abandoned.get(each.id.index());
            each.start();
        }
        world.time.runFor(5 * SECOND);

        assertThat(returning).allSatisfy(each -> {
            assertThat(each.replica.status().caughtUp()).isTrue();
            assertThat(each.disk.recover().snapshot().getTerm()).isEqualTo(term);
        });
        runJobs(1);
    }

    private List<ControllerMachine> othersThan(ControllerMachine leader, int count) {
        return world.controllers.stream()
                .filter(each -> each != leader)
                .limit(count)
                .toList();
    }

    private void runJobs(int count) {
        for (int job = 0; job < count; job++) {
            world.jobs.submit();
            world.time.demand("jobs end", 90 * SECOND, world.jobs::areDone);
        }
        world.time.demand("every ledger empties", 40 * SECOND, world::areLedgersEmpty);
    }

    /** With no node to tell of its epoch, only the clock keeps two recoveries from one backup apart. */
    @ParameterizedTest
    @CsvSource({"60, false", "0, true"})
    void twoRecoveriesLeadTheSameTermOnlyIfTheClockStands(int secondsBetween, boolean ledTwice) {
        start(0, Sabotage.NO_TERM_AUDIT);
        clock = Instant.parse("2027-01-01T00:00:00Z");
        strike(Loss.RECOVERED_FROM_A_BACKUP);
        world.time.runFor(3 * SECOND);

        clock = clock.plusSeconds(secondsBetween);
        strike(Loss.RECOVERED_FROM_A_BACKUP);
        world.time.runFor(3 * SECOND);

        assertThat(violations.stream()
                        .anyMatch(violation -> violation.getMessage().contains("is led twice")))
                .isEqualTo(ledTwice);
    }

    @ParameterizedTest
    @EnumSource(names = {"ALL_EMPTIED", "MOST_RESTORED"})
    void withoutTheAuditNobodyFollows(Loss loss) {
        start(0, Sabotage.NO_TERM_AUDIT);
        failOver();
        failOver();
        failOver();

        strike(loss);
        world.time.runFor(10 * SECOND);

        assertThat(world.receivers()).noneMatch(node -> node.receiver.isLeased(world.time.now()));
    }
}
