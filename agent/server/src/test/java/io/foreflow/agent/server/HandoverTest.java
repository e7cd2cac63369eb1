package io.foreflow.agent.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.UnboundOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandoverTest {
    @ParameterizedTest
    @CsvSource({"10, 1", "-10, 1", "3600, 0", "-3600, 0"})
    void onlyAStartThatFollowsSoonTakesOverTheTransfers(int ageSeconds, int taken, @TempDir Path state)
            throws IOException {
        Handover handover = new Handover(new StateDirectory(state));
        handover.leave(CompletableFuture.completedFuture(
                List.of(new UnboundOutput(new UnboundOutput.Name(1, 2), List.of(3)))));
        Path file = state.resolve("handover.json");
        Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(ageSeconds)));

        assertThat(handover.take()).hasSize(taken);
        assertThat(file).doesNotExist();
    }
}
