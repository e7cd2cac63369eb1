package io.foreflow.agent.frameworks.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class LookupsTest {
    private final BlockingQueue<Runnable> loop = new LinkedBlockingQueue<>();
    private final List<String> heard = new ArrayList<>();

    @Test
    void aHungReadHoldsUpNeitherTheLoopNorOtherReads() throws InterruptedException {
        CompletableFuture<String> hung = new CompletableFuture<>();
        try (Lookups lookups = Lookups.offLoop(loop::add, Duration.ofMinutes(1))) {
            lookups.run(hung::join, "given up", heard::add);
            lookups.run(() -> "quick", "given up", heard::add);
            loop.take().run();
            hung.complete("slow");
            loop.take().run();
        }
        assertThat(heard).containsExactly("quick", "slow");
    }

    @Test
    void aReadThatTakesTooLongIsGivenUp() throws InterruptedException {
        CompletableFuture<String> hung = new CompletableFuture<>();
        try (Lookups lookups = Lookups.offLoop(loop::add, Duration.ofMillis(10))) {
            lookups.run(hung::join, "given up", heard::add);
            loop.take().run();
            hung.complete("late");
        }
        assertThat(heard).containsExactly("given up");
    }
}
