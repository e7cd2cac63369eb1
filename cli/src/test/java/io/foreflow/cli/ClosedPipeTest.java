package io.foreflow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ClosedPipeTest {
    @Test
    void aCommandWhoseReaderHasGoneFailsInSilence() throws Exception {
        // The shell starts the command only once its input has ended.
        Process process = startAfter("read go");
        process.getInputStream().close();
        process.getOutputStream().close();

        assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8)).doesNotContain("cannot write");
        assertThat(process.waitFor()).isEqualTo(141);
    }

    @Test
    void aCommandWhoseReaderIsOnlySlowSaysThatItsOutputWasCut() throws Exception {
        // This leaves the pipe non-blocking, and full.
        Process process = startAfter("dd if=/dev/zero bs=4096 oflag=nonblock 2>/dev/null");

        assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8)).contains("cannot write");
        assertThat(process.waitFor()).isEqualTo(2);
    }

    private static Process startAfter(String script) throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        ProcessBuilder command =
                new ProcessBuilder("sh", "-c", script + "; exec \"$@\"", "-", java, Main.class.getName(), "settings");
        command.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return command.start();
    }
}
