package io.foreflow.agent.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateDirectoryTest {
    /** Opening a FIFO blocks, as any file does on a hung disk. */
    @Test
    void aFileThatNeverAnswersIsGivenUp(@TempDir Path directory) throws Exception {
        new ProcessBuilder("mkfifo", directory.resolve("mode").toString())
                .start()
                .waitFor();

        assertThatThrownBy(new StateDirectory(directory)::loadMode).hasMessageContaining("has not answered");
    }
}
