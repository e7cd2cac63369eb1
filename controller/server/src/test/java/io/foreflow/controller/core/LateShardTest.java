package io.foreflow.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LateShardTest {
    @Test
    void aSweepThatRunsBeforeTheSocketsAreReadEndsNoSession() {
        Rig rig = new Rig(Fixtures::planner, 100);
        Rig.Agent agent = rig.start(0);
        rig.pass(1000);

        rig.nowNanos += TimeUnit.MILLISECONDS.toNanos(2400);
        rig.controller.runLeader(rig);
        rig.pass(1000);

        assertThat(agent.isPlacing()).isTrue();
        assertThat(agent.sessions).isOne();
    }
}
