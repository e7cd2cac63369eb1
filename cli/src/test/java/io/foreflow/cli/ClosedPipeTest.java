package io.foreflow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ClosedPipeTest {
    @Test
    void aCommandWhoseReaderHasGoneFailsInSilence() throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        // The shell starts the command only once its input has ended.
        ProcessBuilder command =
                new ProcessBuilder("sh", "-c", "read go; exec \"$@\"", "-", java, Main.class.getName(), "settings");
        command.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process process = command.start();
        process.getInputStream().close();
        process.getOutputStream().close();

        assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8)).doesNotContain("cannot write");
        assertThat(process.waitFor()).isEqualTo(141);
    }
}
