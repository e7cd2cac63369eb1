package io.foreflow.agent.hooks;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RollingLogTest {
    @Test
    void losesNoLineToARolloverAndGoesOnAfterATruncationOrAnEndlessLine(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("log"), "one\ntw");
        try (RollingLog log = new RollingLog(file)) {
            assertThat(log.read()).containsExactly("one");
            assertThat(log.read()).isEmpty();

            Files.move(Files.writeString(file, "o\n", APPEND), directory.resolve("log.1"));
            assertThatIOException().isThrownBy(log::read);
            Files.writeString(file, "a line longer than the old file\n");
            assertThat(log.read()).containsExactly("two");
            assertThat(log.read()).containsExactly("a line longer than the old file");

            Files.writeString(file, "été\n");
            assertThat(log.read()).containsExactly("été");

            Files.writeString(file, "x".repeat(100_000) + "\nlast\n", APPEND);
            log.read();
            assertThat(log.read()).endsWith("last");
        }
    }
}
