package io.foreflow.agent.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.supervisor.HeartbeatWatch.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeartbeatWatchTest {
    @Test
    void aLoopThatWaitsForADiskGetsLonger(@TempDir Path threads) throws IOException {
        Files.writeString(Files.createDirectory(threads.resolve("7")).resolve("stat"), "7 (read-ahead-3-1) D 1 1");
        Path loop = Files.createDirectory(threads.resolve("8")).resolve("stat");
        Files.writeString(loop, "8 (agent-1-1) T 1 1");
        assertThat(HeartbeatWatch.isLoopOnDisk(threads)).isFalse();
        Files.writeString(loop, "8 (agent-1-1) D 1 1");
        assertThat(HeartbeatWatch.isLoopOnDisk(threads)).isTrue();

        assertThat(HeartbeatWatch.judge(5000, 0, true)).isEqualTo(Verdict.WAIT);
        assertThat(HeartbeatWatch.judge(HeartbeatWatch.ON_DISK_MILLIS, 0, true)).isEqualTo(Verdict.HUNG);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "between two beats, 100, 0, WAIT",
        "stopped a moment ago, 500, 0, SUSPECT",
        "stopped or deadlocked, 850, 10, HUNG",
        "perhaps collecting garbage, 850, 850, SUSPECT",
        "spinning, 1000, 990, HUNG",
        "starved, 2000, 200, WAIT",
        "starved for too long, 5000, 500, HUNG"
    })
    void onlyAStarvedWorkerGetsMoreThanASecond(String state, long silentMillis, long usedMillis, Verdict verdict) {
        assertThat(HeartbeatWatch.judge(silentMillis, usedMillis, false))
                .as(state)
                .isEqualTo(verdict);
    }
}
