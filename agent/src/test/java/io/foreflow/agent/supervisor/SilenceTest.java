package io.foreflow.agent.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.supervisor.Silence.Verdict;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SilenceTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "between two beats, 100, 0, WAIT",
        "stopped a moment ago, 500, 0, SUSPECT",
        "stopped or deadlocked, 1000, 10, HUNG",
        "spinning, 1000, 990, HUNG",
        "starved, 2000, 200, WAIT",
        "starved for too long, 5000, 500, HUNG"
    })
    void onlyAStarvedWorkerGetsMoreThanASecond(String state, long silentMillis, long usedMillis, Verdict verdict) {
        assertThat(Silence.judge(silentMillis, usedMillis)).as(state).isEqualTo(verdict);
    }
}
