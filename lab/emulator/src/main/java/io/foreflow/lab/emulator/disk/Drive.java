package io.foreflow.lab.emulator.disk;

import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;

/** Runs a {@link DiskArm} on an event loop's clock. */
final class Drive {
    final DiskArm disk;

    private final EventLoop loop;
    private boolean runPending;
    private boolean wanted;
    private long idleSinceNanos = System.nanoTime();

    Drive(DiskArm disk, EventLoop loop) {
        this.disk = disk;
        this.loop = loop;
    }

    void open(DiskArm.Stream stream) {
        disk.open(stream);
        wake();
    }

    /**
     * Says that a stream may be able to go on. While a slice is being read, the timer for its end will notice. It never
     * delivers before it returns, so it is safe to call from within a delivery.
     */
    void wake() {
        if (!runPending && !loop.isShuttingDown()) {
            runPending = true;
            loop.execute(this::run);
        }
    }

    void close(DiskArm.Stream stream) {
        disk.close(stream);
        wake();
    }

    /** 0 while a stream wants bytes. */
    long idleNanos() {
        return wanted ? 0 : System.nanoTime() - idleSinceNanos;
    }

    private void run() {
        long nowNanos = System.nanoTime();
        if (wanted || disk.isWanted()) {
            idleSinceNanos = nowNanos;
        }
        long delayNanos = disk.advance(nowNanos);
        wanted = disk.isWanted();
        runPending = delayNanos != DiskArm.NEVER;
        if (runPending) {
            loop.schedule(this::run, delayNanos, TimeUnit.NANOSECONDS);
        }
    }
}
