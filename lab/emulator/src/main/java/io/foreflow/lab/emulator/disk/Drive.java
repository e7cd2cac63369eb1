package io.foreflow.lab.emulator.disk;

import io.netty.channel.EventLoop;
import java.util.concurrent.TimeUnit;

/** Runs a {@link DiskArm} on an event loop's clock. */
final class Drive {
    final DiskArm disk;

    private final EventLoop loop;
    private boolean runPending;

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

    private void run() {
        long delayNanos = disk.advance(System.nanoTime());
        runPending = delayNanos != DiskArm.NEVER;
        if (runPending) {
            loop.schedule(this::run, delayNanos, TimeUnit.NANOSECONDS);
        }
    }
}
