package io.foreflow.agent.measure;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ObservedWaitsTest {
    private static final long S = 1_000_000_000;

    @Test
    void countsOverlappingWaitsOnceAndNeitherIdleHoursNorActiveMode() {
        ObservedWaits observation = new ObservedWaits();
        observation.setObserving(true, 0);
        observation.change(Wait.READING, 0, 1, 10 * S);
        observation.change(Wait.READING, 0, 1, 11 * S);
        observation.change(Wait.READING, 0, -2, 14 * S);
        observation.change(Wait.SENDING, 0, 1, 20 * S);
        observation.change(Wait.SENDING, 0, -1, 21 * S);
        observation.change(Wait.READING, 0, 1, 7200 * S);
        observation.setObserving(false, 7202 * S);

        assertThat(observation.summarise(0, 1, 7300 * S)).isEqualTo(new ObservedWaits.Summary(0, 0, 1, 13, 6, 1));
    }
}
