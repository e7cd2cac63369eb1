package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.MS;
import static io.foreflow.lab.protocolsim.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.lab.protocolsim.Weather.Impairment;
import io.foreflow.wire.replica.Position;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The most recent log is always among the survivors of {@code replica recover} here, so every promise must hold. */
class RecoveringTest {
    private enum Operation {
        REPLACE,
        RESTORE,
        EMPTY,
        RECOVER
    }

    private final List<List<MemoryDisk>> backups = new ArrayList<>();
    private World world;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 20));
    }

    private void start(long seed, int replicas) {
        world = new World(seed, replicas);
        world.nodes().forEach(Node::start);
        world.time.runFor(2 * SECOND);
    }

    @AfterEach
    void end() {
        world.end();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void twoSurvivorsOfFiveLetInNewcomersThatAreFarFromEachOther(long seed) {
        start(seed, 5);
        List<ControllerMachine> newcomers = recover(2);

        world.weather.impose(
                new Impairment((from, to) -> newcomers.contains(from) && newcomers.contains(to), 0, 0, 1, 200 * MS),
                5 * SECOND);

        demandAllCaughtUp();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void twoSurvivorsOfFiveLetInNewcomersThatRestartBeforeTheyHaveStoredAnything(long seed) {
        start(seed, 5);
        List<ControllerMachine> newcomers = recover(2);
        newcomers.forEach(newcomer -> newcomer.disk.stuckUntilNanos = world.time.now() + 5 * SECOND);
        // The survivors' trial votes cross meanwhile.
        world.time.runFor(4 * SECOND);

        newcomers.forEach(newcomer -> restart(newcomer, new MemoryDisk(world.time)));

        demandAllCaughtUp();
    }

    @Test
    void aLossIsAcceptedOnlyOnce() {
        start(1, 5);
        List<ControllerMachine> newcomers = recover(2);
        demandAllCaughtUp();

        newcomers.forEach(each -> restart(each, new MemoryDisk(world.time)));
        world.time.runFor(5 * SECOND);

        assertThat(newcomers).noneMatch(Replacements::takesPart);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void operationsInAnyOrderLoseNothing(long seed) {
        start(seed, seed % 2 == 0 ? 3 : 5);
        int replicas = world.controllers.size();
        for (int round = 0; round < 8; round++) {
            backups.add(world.controllers.stream().map(each -> each.disk.copy()).toList());
            world.jobs.submit();
            world.time.runFor(world.time.between(10 * MS, SECOND));
            int place = world.time.random.nextInt(replicas);
            ControllerMachine machine = world.controllers.get(place);
            // One replica misses what happens meanwhile.
            world.weather.impose(
                    Impairment.betweenControllers(List.of(any(world.controllers))),
                    world.time.between(10 * MS, SECOND));

            switch (any(List.of(Operation.values()))) {
                case REPLACE -> replace(place);
                case RESTORE -> restart(machine, any(backups).get(place).copy());
                case EMPTY -> restart(machine, new MemoryDisk(world.time));
                case RECOVER -> recover(1 + world.time.random.nextInt(replicas / 2));
            }

            demandAllCaughtUp();
        }
        world.time.demand("jobs end", 90 * SECOND, world.jobs::areDone);
        world.time.demand("every ledger empties", 40 * SECOND, world::areLedgersEmpty);
    }

    private <T> T any(List<T> choices) {
        return choices.get(world.time.random.nextInt(choices.size()));
    }

    private void replace(int place) {
        Replacements replacements = new Replacements(world);
        replacements.byCommand(new ControllerMachine(world, place), 100 * MS);
        world.time.demand(
                "the place changes hands", 10 * SECOND, () -> !replacements.isBusy() && replacements.hasSettled(place));
    }

    private static void restart(ControllerMachine machine, MemoryDisk disk) {
        machine.kill(true);
        machine.disk = disk;
        machine.start();
    }

    /** Runs the command on one survivor, and returns the replicas that start empty. */
    private List<ControllerMachine> recover(int survivors) {
        world.controllers.forEach(each -> each.kill(true));
        List<ControllerMachine> order = new ArrayList<>(world.controllers);
        Collections.shuffle(order, world.time.random);
        Comparator<Position> byRecency =
                Comparator.comparingInt(Position::getTerm).thenComparingLong(Position::getIndex);
        ControllerMachine latest = Collections.max(
                order, Comparator.comparing(each -> each.disk.recover().last(), byRecency));
        Collections.swap(order, 0, order.indexOf(latest));
        MemoryDisk recovered = any(order.subList(0, survivors)).disk;
        recovered.store(recovered.recover().recovered(Instant.EPOCH));
        List<ControllerMachine> emptied = order.subList(survivors, order.size());
        emptied.forEach(each -> each.disk = new MemoryDisk(world.time));
        world.controllers.forEach(ControllerMachine::editPeers);
        world.controllers.forEach(Node::start);
        return emptied;
    }

    private void demandAllCaughtUp() {
        world.time.demand(
                "every replica has caught up, and every node follows",
                15 * SECOND,
                () -> world.allLeasedAfter(0)
                        && world.controllers.stream()
                                .allMatch(each -> each.replica.status().caughtUp()));
    }
}
