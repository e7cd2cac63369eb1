package io.foreflow.agent.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopDelayTest {
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({"50, 0, 0", "30, 30, 30", "10, 70, 70", "95, 0, 95", "60, 40, 100"})
    void theLoopsOwnWorkCountsOnceItLeavesNoTimeToSleep(int runningPercent, int waitingPercent, int delayPercent) {
        LoopDelay delay = new LoopDelay(
                () -> nowNanos, () -> nowNanos * runningPercent / 100, () -> nowNanos * waitingPercent / 100);
        for (int second = 0; second < 3; second++) {
            nowNanos += 1_000_000_000;

            assertThat(delay.getAsLong()).isEqualTo(nowNanos * delayPercent / 100);
        }
    }
}
