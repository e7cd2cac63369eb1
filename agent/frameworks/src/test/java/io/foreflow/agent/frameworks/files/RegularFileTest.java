package io.foreflow.agent.frameworks.files;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.frameworks.OddFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RegularFileTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void neverWaitsOnAFifoThatTakesTheFilesPlaceBetweenTheCheckAndTheOpening(@TempDir Path root) throws Exception {
        OddFiles.FIFO.putAt(root.resolve("0"));
        Files.writeString(root.resolve("1"), "text");
        Path path = root.resolve("file");
        AtomicBoolean done = new AtomicBoolean();
        CompletableFuture<Void> swapping = CompletableFuture.runAsync(() -> {
            try {
                for (int turn = 0; !done.get(); turn++) {
                    Path link = Files.createLink(root.resolve("next"), root.resolve("" + turn % 2));
                    Files.move(link, path, StandardCopyOption.ATOMIC_MOVE);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        int opened = 0;
        int refused = 0;
        while (opened < 2000 || refused < 2000) {
            try (RegularFile file = RegularFile.open(path)) {
                assertThat(file.read(new byte[9], 9, 1)).isEqualTo(3);
                opened++;
            } catch (IOException e) {
                refused++;
            }
        }
        done.set(true);
        swapping.join();
    }
}
