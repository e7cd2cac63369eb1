package io.foreflow.lab.emulator.disk;

import java.util.function.IntConsumer;

/**
 * One block that a server is sending. Cached bytes are granted at once, those of a load when it has read them, and the rest
 * as a stream of their disk, which is held while the server's socket is full.
 */
final class ServerRead extends DiskArm.Stream {
    /** A kernel also reads a little ahead, so that the disk does not wait for the server between slices. */
    static final int GRANTS_AHEAD = 4;

    /** A link is much faster than a disk. */
    private static final int SLICES_PER_CACHED_GRANT = 8;

    private final Extent extent;
    private final EmulatedCache cache;
    private final Loads loads;
    private final IntConsumer grant;
    private long position;
    private int unsentGrants;
    private boolean streaming;
    private boolean awaitsLoad;

    ServerRead(Extent extent, EmulatedCache cache, Loads loads, IntConsumer grant) {
        this.extent = extent;
        this.cache = cache;
        this.loads = loads;
        this.grant = grant;
        position = extent.offset();
    }

    /** The server has sent the whole of its oldest grant. */
    void grantSent() {
        unsentGrants--;
        advance();
    }

    void giveUp() {
        position = extent.end();
        advance();
    }

    void advance() {
        Drive drive = extent.drive();
        while (availableBytes() > 0 && !awaitsLoad) {
            if (isHeld()) {
                return;
            }
            long cachedBytes = cache.runAt(
                    extent.file(),
                    position,
                    Math.min(availableBytes(), SLICES_PER_CACHED_GRANT * drive.disk.sliceBytes()));
            if (cachedBytes > 0) {
                stopStreaming();
                cache.serve(extent.file(), position, cachedBytes);
                give(cachedBytes);
            } else if (loads.await(drive, extent.file(), position, this::loadMoved)) {
                awaitsLoad = true;
            } else {
                stream();
                return;
            }
        }
        stopStreaming();
    }

    @Override
    boolean isHeld() {
        return unsentGrants >= GRANTS_AHEAD;
    }

    @Override
    long availableBytes() {
        return extent.end() - position;
    }

    @Override
    void deliver(long bytes) {
        cache.drop(extent.file(), position, bytes);
        give(bytes);
        advance();
    }

    private void loadMoved() {
        awaitsLoad = false;
        advance();
    }

    private void give(long bytes) {
        position += bytes;
        unsentGrants++;
        grant.accept((int) bytes);
    }

    private void stream() {
        if (streaming) {
            extent.drive().wake();
        } else {
            streaming = true;
            extent.drive().open(this);
        }
    }

    private void stopStreaming() {
        if (streaming) {
            streaming = false;
            extent.drive().close(this);
        }
    }
}
