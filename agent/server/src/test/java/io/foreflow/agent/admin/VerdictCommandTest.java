package io.foreflow.agent.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.server.HostFiles;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;
import picocli.CommandLine;

class VerdictCommandTest {
    @TempDir
    Path directory;

    @Test
    @StdIo
    void saysWhyAnAgentDoesNotAnswer(StdErr said) throws IOException {
        Path config = new HostFiles(directory).agentConfig("");

        assertThat(new CommandLine(new VerdictCommand()).execute("--config", config.toString()))
                .isOne();

        assertThat(said.capturedString()).contains("no answer (Connection refused");
    }
}
