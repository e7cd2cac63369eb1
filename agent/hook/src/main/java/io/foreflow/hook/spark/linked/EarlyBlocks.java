package io.foreflow.hook.spark.linked;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessMode;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.concurrent.ThreadPoolExecutor;
import org.apache.spark.network.buffer.FileSegmentManagedBuffer;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.util.TransportConf;
import org.jspecify.annotations.Nullable;

/**
 * One stream's blocks, as Spark's own code found them when their requests came. The hook's thread looks up those that are held,
 * and the server's any that it needs sooner. They take turns, and neither holds the lock while it waits for a disk.
 */
final class EarlyBlocks implements Iterator<@Nullable ManagedBuffer>, Runnable {
    /** Then other streams get their turn at the hook's thread. */
    private static final long TURN_NANOS = MILLISECONDS.toNanos(2);

    /** It has neither for a cached partition that is not there. */
    private static final class Found {
        @Nullable
        ManagedBuffer block;

        @Nullable
        RuntimeException failure;

        boolean deservesRetry;
    }

    private final Iterator<ManagedBuffer> sparks;
    private final int chunks;
    private final Channel channel;
    private final boolean opensAtOnce;
    private final TransportConf settings;
    private final SharedNames names;
    private final ThreadPoolExecutor thread;
    private final ChannelFutureListener onClose = closed -> end();
    private final ArrayDeque<Found> ready = new ArrayDeque<>(2);

    private int wanted;
    private int taken;
    private boolean isQueued;
    private boolean isLooking;
    private boolean hasEnded;
    private boolean isAbandoned;
    private volatile @Nullable Long heldNanos;

    /** A client gives up the rest of a stream with the first block that is refused. */
    private volatile boolean hasFailed;

    /** Whether this block and all after it are left until their answers' turn. */
    private volatile boolean isUnfound;

    private volatile @Nullable ManagedBuffer unreadable;
    /** How many blocks Spark's iterator has given, that one included. */
    private volatile int given;

    EarlyBlocks(
            Iterator<ManagedBuffer> sparks,
            int chunks,
            Channel channel,
            boolean opensAtOnce,
            TransportConf settings,
            SharedNames names,
            ThreadPoolExecutor thread) {
        this.sparks = sparks;
        this.chunks = chunks;
        this.channel = channel;
        this.opensAtOnce = opensAtOnce;
        this.settings = settings;
        this.names = names;
        this.thread = thread;
    }

    synchronized void lookUpThrough(int chunk) {
        if (heldNanos == null) {
            heldNanos = System.nanoTime();
            channel.closeFuture().addListener(onClose);
        }
        wanted = chunk + 1;
        queue();
    }

    @Override
    public synchronized boolean hasNext() {
        return taken < chunks;
    }

    @Override
    public @Nullable ManagedBuffer next() {
        int chunk = nextChunk();
        if (skipsLook()) {
            return new UnfoundBlock(() -> lookAgain(chunk));
        }
        Found found = takeOrBeginLook();
        if (found == null) {
            try {
                found = lookUp(chunk);
            } finally {
                endLook(null);
            }
        }
        if (found.deservesRetry) {
            isUnfound = true;
            return new UnfoundBlock(() -> lookAgain(chunk));
        }
        if (found.failure != null) {
            throw found.failure;
        }
        return found.block;
    }

    @Override
    public void run() {
        long beganNanos = System.nanoTime();
        try {
            while (beginEarlyLook(System.nanoTime() - beganNanos < TURN_NANOS)) {
                endLook(lookUp(given));
            }
        } catch (Throwable e) {
            abandon();
        }
    }

    /** Spark may have moved on to the next block, which must not be sent in place of the one that is lost. */
    private synchronized void abandon() {
        isAbandoned = true;
        notifyAll();
    }

    private synchronized int nextChunk() {
        return taken;
    }

    private synchronized boolean skipsLook() {
        if (isUnfound) {
            countTaken();
        }
        return isUnfound;
    }

    /** Spark's iterators stay at a block whose look-up has thrown. */
    private ManagedBuffer lookAgain(int chunk) {
        Found found = lookUp(chunk);
        if (found.block == null) {
            throw found.failure == null ? new IllegalStateException("Chunk was not found") : found.failure;
        }
        return found.block;
    }

    private Found lookUp(int chunk) {
        Found found = new Found();
        Long askedNanos = heldNanos;
        try {
            ManagedBuffer block = blockOf(chunk, askedNanos != null);
            unreadable = block;
            if (opensAtOnce && askedNanos != null && block instanceof FileSegmentManagedBuffer) {
                // Such a server would refuse now if it could not open the file, and leave the connection open.
                Path file = ((FileSegmentManagedBuffer) block).getFile().toPath();
                file.getFileSystem().provider().checkAccess(file, AccessMode.READ);
            }
            found.block = block;
            unreadable = null;
        } catch (IOException e) {
            found.failure = new UncheckedIOException(e);
        } catch (RuntimeException e) {
            found.failure = e;
        }
        if (found.block == null) {
            // It is late only if it has waited behind look-ups on a slow or hung disk.
            found.deservesRetry = !hasFailed
                    && askedNanos != null
                    && MissingFiles.isLate(askedNanos)
                    && found.failure != null
                    && !MissingFiles.tellsOfDeletion(found.failure);
            hasFailed = true;
        }
        return found;
    }

    /** Never an earlier chunk's, which has been refused meanwhile. */
    private @Nullable ManagedBuffer blockOf(int chunk, boolean wasHeld) {
        int count = given;
        if (unreadable != null && chunk == count - 1) {
            return unreadable;
        }
        unreadable = null;
        if (wasHeld && chunk != count) {
            throw new IllegalStateException("an earlier block of this stream was not found");
        }
        ManagedBuffer block = sparks.next();
        given = count + 1;
        return block;
    }

    private synchronized @Nullable Found takeOrBeginLook() {
        try {
            while (ready.isEmpty() && isLooking && !isAbandoned) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            abandon();
        }
        if (isAbandoned) {
            channel.close();
            throw new IllegalStateException("the block's look-up was broken off");
        }
        Found found = ready.poll();
        if (found == null) {
            isLooking = true;
        } else {
            giveBackName(found);
        }
        countTaken();
        return found;
    }

    private void countTaken() {
        if (++taken == chunks && heldNanos != null) {
            end();
        }
    }

    private synchronized boolean beginEarlyLook(boolean isItsTurn) {
        if (isItsTurn && needsLook()) {
            isLooking = true;
            return true;
        }
        isQueued = false;
        queue();
        return false;
    }

    private synchronized void endLook(@Nullable Found early) {
        if (early != null) {
            if (early.block instanceof FileSegmentManagedBuffer) {
                early.block = withSharedName((FileSegmentManagedBuffer) early.block);
            }
            ready.add(early);
        }
        isLooking = false;
        notifyAll();
        if (hasEnded) {
            discard();
        }
        queue();
    }

    @SuppressWarnings("ReferenceEquality")
    private ManagedBuffer withSharedName(FileSegmentManagedBuffer own) {
        File shared = names.take(own.getFile());
        return shared == own.getFile()
                ? own
                : new FileSegmentManagedBuffer(settings, shared, own.getOffset(), own.size());
    }

    private boolean needsLook() {
        return taken + ready.size() < wanted && !isLooking && !hasFailed && !hasEnded && names.hasRoom();
    }

    private void queue() {
        if (!isQueued && needsLook()) {
            isQueued = true;
            thread.execute(this);
        }
    }

    private synchronized void end() {
        hasEnded = true;
        channel.closeFuture().removeListener(onClose);
        if (isQueued) {
            // The thread may be waiting for a disk that never answers.
            thread.remove(this);
        }
        discard();
    }

    private void discard() {
        for (Found found; (found = ready.poll()) != null; ) {
            giveBackName(found);
            if (found.block != null) {
                found.block.release();
            }
        }
    }

    private void giveBackName(Found found) {
        if (found.block instanceof FileSegmentManagedBuffer) {
            names.giveBack(((FileSegmentManagedBuffer) found.block).getFile());
        }
    }
}
