package io.foreflow.agent.server.pagecache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskPagesTest {
    @Test
    void aLoadDoesNotWaitBehindIndexes(@TempDir Path directory) throws IOException {
        Path file = Files.write(directory.resolve("data"), new byte[100]);
        DiskPages pages = new DiskPages(0, new AtomicLong());
        Thread test = Thread.currentThread();
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        // What follows an index runs on its thread, unless that has finished already.
        for (boolean isStopped = false; !isStopped; ) {
            CompletableFuture<Boolean> stopped = new CompletableFuture<>();
            var unused = pages.startIndex(file, 0, 100).thenRun(() -> {
                stopped.complete(!Thread.currentThread().equals(test));
                if (stopped.join()) {
                    end.join();
                }
            });
            isStopped = stopped.join();
        }

        try {
            assertThat(pages.load(file, 0, 100)).succeedsWithin(Duration.ofSeconds(20));
        } finally {
            end.complete(true);
        }
    }
}
