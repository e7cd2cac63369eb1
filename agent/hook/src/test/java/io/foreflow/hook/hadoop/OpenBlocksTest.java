package io.foreflow.hook.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OpenBlocksTest {
    @Test
    void aHungDiskTakesOnlyItsOwnFewThreads() {
        CompletableFuture<Void> hung = new CompletableFuture<>();
        try {
            for (int map = 0; map < 200; map++) {
                OpenBlocks.readersOf("/disk1/usercache/" + map + "/file.out").execute(hung::join);
            }

            assertThat(OpenBlocks.readersOf("/disk2/usercache/0/file.out").submit(() -> {}))
                    .succeedsWithin(Duration.ofSeconds(20));
            assertThat(OpenBlocks.readersOf("/disk1/usercache/0/file.out").getPoolSize())
                    .isEqualTo(16);
        } finally {
            hung.complete(null);
        }
    }
}
