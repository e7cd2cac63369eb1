package io.foreflow.controller.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OldNewsTest {
    @Test
    void anAgentThatJoinsAnIdleLeaderHearsOfNoOldReducer() {
        Rig rig = new Rig(Fixtures::planner, 100);
        Rig.Agent first = rig.start(0);
        rig.pass(1000);
        first.receiver.observed(Fixtures.reducers(0, 1));
        rig.pass(20_000);

        Rig.Agent late = rig.start(1);
        rig.pass(100);

        assertThat(first.reducers).hasSize(1);
        assertThat(late.isPlacing()).isTrue();
        assertThat(late.reducers).isEmpty();
    }
}
