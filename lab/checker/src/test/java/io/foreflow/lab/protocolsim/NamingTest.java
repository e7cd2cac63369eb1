package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.MS;
import static io.foreflow.lab.protocolsim.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.lab.protocolsim.Weather.Impairment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Directories of a release that recorded no cluster are started together, and gain a name. */
class NamingTest {
    private final World world = new World(1, 5);

    @AfterEach
    void end() {
        world.end();
    }

    private static long storedName(ControllerMachine machine) {
        return machine.disk.recover().ballot().orElseThrow().getMember().getCluster();
    }

    private void stopAndForgetTheCluster() {
        for (ControllerMachine each : world.controllers) {
            each.kill(true);
            each.disk.store(each.disk.recover().ballot().orElseThrow().toBuilder()
                    .clearMember()
                    .build());
        }
    }

    /** Nothing shows whose such a directory was. To its new place it is an old disk, which the vote floor covers. */
    @ParameterizedTest
    @ValueSource(ints = {2, 5})
    void directoriesThatStartUnderEachOthersNumbersLoseNothing(int mixedUp) {
        world.nodes().forEach(Node::start);
        world.time.runFor(2 * SECOND);
        int leader = world.leader().orElseThrow().id.index();
        List<ControllerMachine> order = new ArrayList<>(world.controllers);
        Collections.rotate(order, -leader);
        world.weather.impose(Impairment.betweenControllers(order.subList(1, 3)), SECOND);
        world.jobs.submit();
        world.time.runFor(SECOND);
        assertThat(world.tally.acknowledged).isPositive();
        stopAndForgetTheCluster();
        List<MemoryDisk> disks = order.stream().map(each -> each.disk).toList();
        for (int i = 0; i < mixedUp; i++) {
            order.get(i).disk = disks.get((i + 1) % mixedUp);
        }
        order.forEach(Node::start);

        world.time.demand("every node follows", 5 * SECOND, () -> world.allLeasedAfter(0));
        world.time.demand("jobs end", 90 * SECOND, world.jobs::areDone);
        world.time.demand("every ledger empties", 40 * SECOND, world::areLedgersEmpty);
    }

    /** The first leader proposes a name, and its power is cut so many milliseconds later. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2, 5, 10, 20, 500})
    void unnamedReplicasGainOneClusterNameThoughTheFirstLeaderDies(int millis) {
        world.startFor(2 * SECOND);
        long earlier = storedName(world.controllers.get(0));
        stopAndForgetTheCluster();

        world.controllers.forEach(Node::start);
        world.time.demand("one leads", 5 * SECOND, () -> world.leader().isPresent());
        ControllerMachine first = world.leader().orElseThrow();
        world.time.runFor(millis * MS);
        first.kill(true);
        world.time.runFor(3 * SECOND);
        long name = storedName(world.leader().orElseThrow());
        assertThat(name).isNotIn(0L, earlier);

        first.start();
        world.time.runFor(2 * SECOND);
        assertThat(world.controllers).allMatch(each -> storedName(each) == name);
    }
}
