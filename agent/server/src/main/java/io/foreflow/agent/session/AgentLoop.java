package io.foreflow.agent.session;

import io.foreflow.hook.door.HookDoor;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The thread that owns an agent. Netty's own loop runs tasks for up to a second before it looks at a socket, and puts timers
 * behind them. Here they all take turns, so that no flood of tasks makes a lease lapse.
 */
public final class AgentLoop extends SingleThreadIoEventLoop {
    private static final long TURN_NANOS = 2_000_000;

    private static final ThreadLocal<long[]> WORKED_NANOS = ThreadLocal.withInitial(() -> new long[1]);

    public final Timers timers = new Guarded();
    public final HookDoor.Loop pipes = new HookPipes();
    private final Consumer<Throwable> failed;

    /** A task of its {@link #timers} that throws has left the agent's state in doubt, so {@code failed} should end the agent. */
    public AgentLoop(Consumer<Throwable> failed) {
        super(null, new DefaultThreadFactory("agent", true), EpollIoHandler.newFactory());
        this.failed = failed;
    }

    /** How long the calling loop's tasks have taken by the clock, with every collection and every wait within them. */
    static long workedNanos() {
        return WORKED_NANOS.get()[0];
    }

    @Override
    protected boolean runAllTasks(long unusedNanos) {
        long begunNanos = System.nanoTime();
        long nanos = 0;
        boolean ranAny = false;
        do {
            boolean ranTimer = run(pollScheduledTask());
            if (!run(pollTask()) && !ranTimer) {
                break;
            }
            ranAny = true;
            nanos = System.nanoTime() - begunNanos;
        } while (nanos < TURN_NANOS);
        WORKED_NANOS.get()[0] += nanos;
        return ranAny;
    }

    private static boolean run(@Nullable Runnable task) {
        if (task != null) {
            safeExecute(task);
        }
        return task != null;
    }

    private final class Guarded implements Timers {
        @Override
        public long nanoTime() {
            return System.nanoTime();
        }

        @Override
        public void execute(Runnable task) {
            AgentLoop.this.execute(() -> guard(task));
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            schedule(() -> guard(task), delayNanos, TimeUnit.NANOSECONDS);
        }

        /** Rounds fall on multiples of their periods, so that they share wakings, which on a busy host cost more than their work. */
        @Override
        public long untilRoundNanos(long periodNanos) {
            return Math.max(periodNanos / 2, periodNanos - Math.floorMod(nanoTime(), periodNanos));
        }

        private void guard(Runnable task) {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                failed.accept(e);
            }
        }
    }

    private final class HookPipes implements HookDoor.Loop {
        @Override
        public void execute(Runnable task) {
            timers.after(0, task);
        }

        @Override
        public Runnable whileReadable(int descriptor, BooleanSupplier read) {
            IoRegistration watch = register(new Watched(descriptor, read))
                    .syncUninterruptibly()
                    .getNow();
            watch.submit(EpollIoOps.EPOLLIN);
            return watch::cancel;
        }
    }

    /** Each read is a task, since hundreds of hooks may be ready at once. */
    private final class Watched implements EpollIoHandle {
        private final FileDescriptor descriptor;
        private final BooleanSupplier read;
        private boolean isQueued;

        Watched(int descriptor, BooleanSupplier read) {
            this.descriptor = new FileDescriptor(descriptor);
            this.read = read;
        }

        @Override
        public FileDescriptor fd() {
            return descriptor;
        }

        @Override
        public void handle(IoRegistration watch, IoEvent event) {
            queue();
        }

        private void queue() {
            if (!isQueued) {
                isQueued = true;
                timers.execute(() -> {
                    isQueued = false;
                    if (read.getAsBoolean()) {
                        queue();
                    }
                });
            }
        }

        @Override
        public void close() {}
    }
}
