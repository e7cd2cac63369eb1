package io.foreflow.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class SpoolTest {
    private final Semaphore entered = new Semaphore(0);
    private final Semaphore disk = new Semaphore(0);
    private final ByteArrayOutputStream file = new ByteArrayOutputStream() {
        @Override
        public void flush() {
            entered.release();
            disk.acquireUninterruptibly();
        }
    };

    @Test
    void aStuckDiskStopsNobodyAndTheGapIsMarked() throws IOException, InterruptedException {
        Spool spool = Spool.before(file, "spool", 10);
        spool.write("first\n".getBytes(UTF_8));
        entered.acquire();
        spool.write("second\n".getBytes(UTF_8));
        spool.write("third\n".getBytes(UTF_8));
        spool.write("4\n".getBytes(UTF_8));
        assertThat(spool.awaitWritten(Duration.ofMillis(10))).isFalse();

        disk.release(100);
        assertThat(spool.awaitWritten(Duration.ofSeconds(20))).isTrue();
        spool.write("fifth\n".getBytes(UTF_8));
        assertThat(spool.awaitWritten(Duration.ofSeconds(20))).isTrue();
        assertThat(file.toString(UTF_8).lines())
                .containsExactly(
                        "first",
                        "second",
                        "foreflow: 8 bytes are missing here, because the disk did not take them",
                        "fifth");
    }
}
