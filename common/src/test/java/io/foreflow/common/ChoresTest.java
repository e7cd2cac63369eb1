package io.foreflow.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ChoresTest {
    @Test
    void aTaskThatThrowsIsRunAgain() throws InterruptedException {
        CountDownLatch runs = new CountDownLatch(3);
        ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
        Chores.Step failing = () -> {
            runs.countDown();
            throw new IllegalStateException("broken by the test");
        };
        try {
            thread.scheduleWithFixedDelay(Chores.guarded("Failing", failing), 0, 1, TimeUnit.MILLISECONDS);

            assertThat(runs.await(30, TimeUnit.SECONDS)).isTrue();
        } finally {
            thread.shutdownNow();
        }
    }
}
