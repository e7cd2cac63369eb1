package io.foreflow.agent.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.net.Network;
import io.foreflow.linux.Libc;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AgentLoopTest {
    private static final int FLOOD = 100;

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final AgentLoop loop = new AgentLoop(failure::complete);
    private final CompletableFuture<Integer> tasksBefore = new CompletableFuture<>();
    private final List<FileDescriptor> opened = new ArrayList<>();
    private int tasks;

    @AfterEach
    void stop() throws IOException {
        Network.stop(loop);
        for (FileDescriptor pipe : opened) {
            pipe.close();
        }
    }

    @Test
    void aTimerOvertakesAFloodOfTasks() throws Exception {
        loop.timers.execute(() -> {
            flood();
            loop.timers.after(0, () -> tasksBefore.complete(tasks));
        });

        assertThat(tasksBefore.get()).isZero();
    }

    @Test
    void periodicWorkFallsOnMultiplesOfItsPeriodUnlessThatIsUnderHalfAPeriodAway() throws Exception {
        long periodNanos = 20_000_000;
        for (int look = 0; look < 40; look++) {
            long beforeNanos = System.nanoTime();
            long delayNanos = loop.timers.untilRoundNanos(periodNanos);
            long tookNanos = System.nanoTime() - beforeNanos;

            assertThat(delayNanos).isBetween(periodNanos / 2, periodNanos);
            if (delayNanos > periodNanos / 2) {
                assertThat(Math.floorMod(-beforeNanos - delayNanos, periodNanos))
                        .isLessThanOrEqualTo(tookNanos);
            }
            Thread.sleep(1);
        }
    }

    /** As in a collection, it neither runs nor waits for a core. */
    @Test
    void aLoopWhoseTasksStandStillIsBehind() throws Exception {
        LoopDelay delay = LoopDelay.ofCallingThread();
        CompletableFuture<Long> delayNanos = new CompletableFuture<>();
        loop.timers.execute(() -> {
            long beforeNanos = delay.getAsLong();
            new CompletableFuture<>()
                    .completeOnTimeout(true, 2, TimeUnit.SECONDS)
                    .join();
            loop.timers.execute(() -> delayNanos.complete(delay.getAsLong() - beforeNanos));
        });

        assertThat(delayNanos.get()).isGreaterThanOrEqualTo(TimeUnit.SECONDS.toNanos(2));
    }

    @Test
    void aTaskThatRepeatsItselfKeepsNoPipeWaiting() throws Exception {

        loop.timers.execute(() -> {
            repeatUntilHeard();
            onReadablePipe(() -> tasksBefore.complete(tasks));
        });

        assertThat(tasksBefore.get()).isLessThan(5);
    }

    @Test
    void hooksThatNeverFallSilentKeepNoTimerWaiting() throws Exception {
        loop.timers.execute(() -> IntStream.range(0, FLOOD)
                .forEach(hook -> onReadablePipe(() -> {
                    if (tasks++ == 0) {
                        loop.timers.after(0, () -> tasksBefore.complete(tasks));
                    }
                })));

        assertThat(tasksBefore.get()).isOne();
    }

    @Test
    void aReadThatHasMoreToDoGoesOnThoughItsPipeIsEmpty() throws Exception {
        FileDescriptor[] pipe = FileDescriptor.pipe();
        opened.addAll(List.of(pipe));
        pipe[1].write(ByteBuffer.allocateDirect(1), 0, 1);

        loop.timers.execute(() -> tasksBefore.thenRun(loop.pipes.whileReadable(pipe[0].intValue(), () -> {
            if (tasks++ == 0) {
                Libc.read(pipe[0].intValue(), ByteBuffer.allocateDirect(1), 1);
            } else if (tasks == FLOOD) {
                tasksBefore.complete(tasks);
            }
            return tasks < FLOOD;
        })));

        assertThat(tasksBefore.get()).isEqualTo(FLOOD);
    }

    @Test
    void aTaskThatThrowsIsReported() throws Exception {
        loop.timers.after(0, () -> {
            throw new IllegalStateException("a mistake");
        });

        assertThat(failure.get()).hasMessage("a mistake");
    }

    private void flood() {
        for (int task = 0; task < FLOOD; task++) {
            loop.timers.execute(() -> tasks++);
        }
    }

    private void repeatUntilHeard() {
        tasks++;
        for (long beganNanos = System.nanoTime(); System.nanoTime() - beganNanos < 2_000_000; ) {
            Thread.onSpinWait();
        }
        if (!tasksBefore.isDone()) {
            loop.timers.execute(this::repeatUntilHeard);
        }
    }

    /** Until the test has its answer. A pipe with no writer is always ready. */
    private void onReadablePipe(Runnable read) {
        try {
            FileDescriptor[] pipe = FileDescriptor.pipe();
            pipe[1].close();
            opened.add(pipe[0]);
            tasksBefore.thenRun(loop.pipes.whileReadable(pipe[0].intValue(), () -> {
                read.run();
                return false;
            }));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
