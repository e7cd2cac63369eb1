package io.foreflow.lab.protocolsim;

import static io.foreflow.lab.protocolsim.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.ledger.FeatureLevel;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One replica tells the others what one of an earlier release would, and never leads. */
class UpgradeTest {
    private final World world = new World(1, 3);
    private final ControllerMachine older = world.controllers.get(2);

    @BeforeEach
    void nothingIsWrittenThatItCouldNotRead() {
        world.nodes().forEach(Node::start);
        older.dialler.posesAsOlder = true;
        world.jobs.submit();
        world.time.runFor(30 * SECOND);

        assertThat(world.promises.latestTerm()).isPositive();
        assertThat(world.jobs.areDone()).isTrue();
        assertThat(world.controllers).allMatch(each -> each.controller.ledger().featureLevel() == 1);
    }

    @AfterEach
    void end() {
        world.end();
    }

    @Test
    void theLevelRisesAsSoonAsTheLastOldReplicaIsUpgraded() {
        older.kill(false);
        older.start();

        world.time.demand("all are guided", 2 * SECOND, () -> world.allLeasedAfter(0));
        world.time.runFor(SECOND);
        assertThat(world.controllers).allMatch(each -> each.controller.ledger().featureLevel() == FeatureLevel.NEWEST);
    }

    @Test
    void theLeaderStaysAndIsHealthyWhileItAwaitsAnOldReplica() {
        long term = world.promises.latestTerm();

        world.time.runFor(90 * SECOND);

        assertThat(world.promises.latestTerm()).isEqualTo(term);
        assertThat(world.controllers).noneMatch(each -> each.controller.isStalled());
    }

    @Test
    void anOldReplicaIsNotAwaitedForLongOnceItIsGone() {
        older.kill(true);

        world.time.demand("all are guided", 15 * SECOND, () -> world.allLeasedAfter(0));
    }
}
