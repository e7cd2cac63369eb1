package io.foreflow.agent.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopDelayTest {
    private long nowNanos;

    @ParameterizedTest
    @CsvSource({"50, 50, 0, 0", "40, 30, 30, 30", "20, 10, 70, 70", "95, 95, 0, 95", "70, 60, 40, 100", "99, 33, 35, 99"
    })
    void theLoopsOwnWorkCountsOnceItLeavesNoTimeToSleep(
            int workingPercent, int runningPercent, int waitingPercent, int delayPercent) {
        LoopDelay delay = new LoopDelay(
                () -> nowNanos,
                () -> nowNanos * workingPercent / 100,
                () -> nowNanos * runningPercent / 100,
                () -> nowNanos * waitingPercent / 100);
        for (int second = 0; second < 3; second++) {
            nowNanos += 1_000_000_000;

            assertThat(delay.getAsLong()).isEqualTo(nowNanos * delayPercent / 100);
        }
    }
}
