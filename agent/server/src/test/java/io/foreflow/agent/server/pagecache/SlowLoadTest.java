package io.foreflow.agent.server.pagecache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.agent.disks.Spindle;
import io.foreflow.agent.frameworks.files.RegularFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A load waits for one cold MB on a real kernel, and meanwhile loses its other seven, as it does on a host that is short of memory. */
@Tag("long")
class SlowLoadTest {
    private static final int MB = 1 << 20;
    private static final int FILE_BYTES = 8 * MB;

    @TempDir
    Path home;

    @AfterEach
    void bringDown() throws Exception {
        Spindle.bringDown(home);
    }

    /** Reads of 64 kB would be 112, and on a slow and crowded disk each waits for most of a second. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3, 7})
    void pagesThatAreEvictedWhileALoadWaitsAreNotReadAgainInSmallPieces(int coldMb) throws Exception {
        Spindle.bringUp(home);
        Path file = Files.write(home.resolve("mnt/data"), new byte[FILE_BYTES]);
        DiskFiles.evict(file);
        DiskFiles.read(file, 0, (long) coldMb * MB);
        DiskFiles.read(file, (coldMb + 1L) * MB, FILE_BYTES);
        long readsBefore = countReads();

        String spindle = Files.readString(home.resolve("pid")).strip();
        CompletableFuture<Long> load;
        Spindle.run("kill", "-STOP", spindle);
        try (RegularFile open = RegularFile.open(file)) {
            load = new DiskPages(0, new AtomicLong(), new DroppablePages()).load(file, 0, FILE_BYTES);
            await().during(Duration.ofMillis(500)).until(SlowLoadTest::isALoadWaiting);
            Kernel.dontNeed(open, 0, FILE_BYTES);
        } finally {
            Spindle.run("kill", "-CONT", spindle);
        }

        assertThat(load.join()).isPositive();
        assertThat(countReads() - readsBefore).isLessThan(32);
    }

    private static boolean isALoadWaiting() {
        return Thread.getAllStackTraces().values().stream()
                .flatMap(Arrays::stream)
                .anyMatch(frame -> frame.getMethodName().equals("sendfile"));
    }

    private long countReads() throws IOException {
        Path counts =
                Path.of("/sys/block", Files.readString(home.resolve("name")).strip(), "stat");
        return Long.parseLong(Files.readString(counts).strip().split(" +", -1)[0]);
    }
}
