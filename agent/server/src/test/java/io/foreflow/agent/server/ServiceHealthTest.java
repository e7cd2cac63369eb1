package io.foreflow.agent.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ServiceHealthTest {
    private static final long SECOND = 1_000_000_000;

    private final ServiceHealth health = new ServiceHealth();

    @Test
    void aServiceThatKeepsReducersWaitingFailsUntilItSendsBytes() {
        health.sampled(0, 0, 0);
        health.sampled(0, 0, 100 * SECOND);
        health.sampled(0, 1, 129 * SECOND);
        assertThat(health.problem()).isEmpty();

        health.sampled(0, 2, 130 * SECOND);
        assertThat(health.problem()).isEqualTo("the shuffle service has answered nothing for 30 s");

        health.sampled(1, 3, 131 * SECOND);
        assertThat(health.problem()).isEmpty();
    }
}
