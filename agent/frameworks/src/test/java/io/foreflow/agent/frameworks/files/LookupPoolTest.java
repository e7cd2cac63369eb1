package io.foreflow.agent.frameworks.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class LookupPoolTest {
    private final BlockingQueue<Runnable> loop = new LinkedBlockingQueue<>();
    private final List<String> heard = new ArrayList<>();
    private final CompletableFuture<String> hung = new CompletableFuture<>();

    @Test
    void aHungReadHoldsUpNeitherTheLoopNorOtherReads() throws InterruptedException {
        try (Lookups lookups = new LookupPool("disk", loop::add, Duration.ofMinutes(1))) {
            lookups.run(hung::join, this::hear);
            lookups.run(() -> "quick", this::hear);
            loop.take().run();
            hung.complete("slow");
            loop.take().run();
        }
        assertThat(heard).containsExactly("quick", "slow");
    }

    @Test
    void aReadThatTakesTooLongIsGivenUp() throws InterruptedException {
        try (Lookups lookups = new LookupPool("disk", loop::add, Duration.ofMillis(10))) {
            lookups.run(hung::join, this::hear);
            loop.take().run();
            hung.complete("late");
        }
        assertThat(heard).containsExactly("given up");
    }

    @Test
    void nobodyWaitsForADiskThatIsKnownToHangUntilItAnswersAgain() {
        try (Lookups lookups = new LookupPool("disk", loop::add, Duration.ofMillis(200)).probing(hung::join)) {
            // The loop is never run, so only an answer that is given at once is heard.
            await().pollInSameThread().until(() -> {
                lookups.run(hung::join, this::hear);
                return heard.contains("given up");
            });
            hung.complete("back");
            await().pollInSameThread().until(() -> {
                heard.clear();
                lookups.run(hung::join, this::hear);
                return heard.isEmpty();
            });
        }
    }

    @Test
    void nobodyWaitsOnceAllLookupsAreStuckThoughAProbeWouldReturn() {
        try (Lookups lookups = new LookupPool("disk", loop::add, Duration.ofMillis(1500)).probing(() -> {})) {
            await().atMost(Duration.ofSeconds(20)).pollInSameThread().until(() -> {
                lookups.run(hung::join, this::hear);
                return heard.contains("given up");
            });
        } finally {
            hung.complete("back");
        }
    }

    private void hear(Optional<String> found) {
        heard.add(found.orElse("given up"));
    }
}
