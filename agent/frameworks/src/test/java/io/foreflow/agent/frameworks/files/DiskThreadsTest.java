package io.foreflow.agent.frameworks.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DiskThreadsTest {
    private final CompletableFuture<Boolean> hang = new CompletableFuture<>();

    @Test
    void oneThreadRunsTasksInTheirOrder() throws InterruptedException {
        List<Integer> ran = new CopyOnWriteArrayList<>();
        CountDownLatch done = new CountDownLatch(1);
        try (DiskThreads disk = new DiskThreads("test", 1, 2000)) {
            IntStream.range(0, 1000).forEach(task -> disk.offer(() -> ran.add(task)));
            disk.offer(done::countDown);
            done.await();
        }
        assertThat(ran).hasSize(1000).isSorted();
    }

    @Test
    void aHungDiskRefusesTasksBeyondItsLimitAndDelaysNoOtherDisk() throws Exception {
        CountDownLatch hanging = new CountDownLatch(1);
        try (DiskThreads hung = new DiskThreads("test", 1, 1);
                DiskThreads sound = new DiskThreads("test", 1, 1)) {
            hung.offer(() -> {
                hanging.countDown();
                hang.join();
            });
            hanging.await();
            FutureTask<String> behind = new FutureTask<>(() -> "late");
            FutureTask<String> beside = new FutureTask<>(() -> "prompt");

            assertThat(hung.offer(behind)).isTrue();
            assertThat(hung.offer(() -> {})).isFalse();
            sound.offer(beside);
            assertThat(beside.get()).isEqualTo("prompt");
            assertThat(behind).isNotDone();

            hang.complete(true);
            assertThat(behind.get()).isEqualTo("late");
        }
    }

    @Test
    void aCallerRunsItsOwnTaskOnlyOnAnIdleDisk() throws Exception {
        FutureTask<Thread> outer = new FutureTask<>(Thread::currentThread);
        FutureTask<Thread> inner = new FutureTask<>(Thread::currentThread);
        try (DiskThreads disk = new DiskThreads("test", 1, 1)) {
            disk.runOrOffer(() -> {
                disk.runOrOffer(inner);
                outer.run();
            });

            assertThat(outer.get()).isSameAs(Thread.currentThread());
            assertThat(inner.get()).isNotSameAs(Thread.currentThread());
        }
    }

    @Test
    void closingInterruptsOnlyItsOwnTask() {
        DiskThreads disk = new DiskThreads("test", 1, 1);
        disk.runOrOffer(() -> {
            disk.close();
            LockSupport.park();
        });

        assertThat(Thread.currentThread().isInterrupted()).isFalse();
        assertThat(disk.offer(() -> {})).isFalse();
    }
}
