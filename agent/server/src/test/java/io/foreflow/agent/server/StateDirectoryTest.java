package io.foreflow.agent.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.agent.session.Mode;
import io.foreflow.agent.session.Trial;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateDirectoryTest {
    @Test
    void aDirectoryThatGivesErrorsIsNotTakenToHaveNoMode(@TempDir Path parent) throws Exception {
        Path looping = Files.createSymbolicLink(parent.resolve("state"), parent.resolve("state"));

        assertThatThrownBy(new StateDirectory(looping)::loadMode).hasMessageContaining("cannot read");
    }

    @Test
    void aModeOnADiskThatIsMountedLateIsTakenUp(@TempDir Path directory) {
        var state = new StateDirectory(directory);
        var applied = new CompletableFuture<Mode>();
        new OperatorMode(Optional.of(state), Runnable::run, Runnable::run, (mode, trial) -> applied.complete(mode))
                .restore();

        state.saveMode(Mode.PASS_THROUGH, Trial.ALL);

        assertThat(applied).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(Mode.PASS_THROUGH);
    }

    /** Opening a FIFO blocks, as any file does on a hung disk. */
    @Test
    void aFileThatNeverAnswersIsGivenUp(@TempDir Path directory) throws Exception {
        new ProcessBuilder("mkfifo", directory.resolve("mode").toString())
                .start()
                .waitFor();

        assertThatThrownBy(new StateDirectory(directory)::loadMode).hasMessageContaining("has not answered");
    }
}
