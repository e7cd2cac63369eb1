package io.foreflow.agent.server.pagecache;

import io.foreflow.agent.frameworks.files.RegularFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves one disk's files into and out of the page cache. It has threads of its own, so a disk that hangs delays no
 * other: one starts reads in the order in which they were asked for, one waits for them, one ends those that were cached,
 * one reads indexes, one refreshes, one drops, and a few check what is cached. A file is open
 * only while one of them works on it, so a deleted file's space is freed at once.
 */
final class DiskPages {
    /** A round opens each file that it drops from. A disk reads only a few MB in this time, so little lingers. */
    private static final long DROP_ROUND_MILLIS = 100;

    /** Most refreshes find nothing missing, so they are only sampled, this far apart. */
    private static final long SAMPLE_NANOS = 20_000_000;

    /** Once one has found something missing, all are made for this long. */
    private static final long ALERT_NANOS = 2_000_000_000;

    /** Later than this, a refresh would mostly bring back blocks that have been served and dropped meanwhile. */
    private static final long REFRESH_LIFE_NANOS = 30_000_000;

    /** Later than this, what was to be kept may have been evicted or served. */
    private static final long KEEP_LIFE_NANOS = 500_000_000;

    private static final long KEEP_PIECE_BYTES = 1 << 20;

    /** Opening a file can wait for a hung disk, and must not stop the checks of other files. */
    private static final int CHECKERS_MAX = 4;

    private static final Logger LOG = LoggerFactory.getLogger(DiskPages.class);

    final int number;

    private final Executor starter;
    private final Executor indexer;
    private final Executor waiter;
    private final Executor activator;
    private final Executor refresher;
    private final Executor checkers;
    private final Executor dropper;
    private final DroppablePages droppable;
    private final PendingDrops drops = new PendingDrops();
    /** Their drops wait, since they could take nothing yet. */
    private final Set<Path> writing = ConcurrentHashMap.newKeySet();

    private final AtomicBoolean isDropping = new AtomicBoolean();
    private final AtomicLong lostBytes;
    private volatile long lostNanos = System.nanoTime() - ALERT_NANOS;

    /** The event loop's. */
    private long sampledNanos = System.nanoTime() - SAMPLE_NANOS;

    /** Set by the first read, since only the disk's own threads may touch it. */
    private volatile @Nullable Device device;

    DiskPages(int disk, AtomicLong lostBytes, DroppablePages droppable) {
        this.droppable = droppable;
        number = disk;
        this.lostBytes = lostBytes;
        starter = Drive.threads("load", 1, Integer.MAX_VALUE);
        indexer = Drive.threads("index", 1, Integer.MAX_VALUE);
        waiter = Drive.threads("await", 1, Integer.MAX_VALUE);
        activator = Drive.threads("activate", 1, Integer.MAX_VALUE);
        refresher = Drive.threads("refresh", 1, Integer.MAX_VALUE);
        checkers = Drive.threads("check", CHECKERS_MAX, Integer.MAX_VALUE);
        dropper = Drive.threads("drop", 1, Integer.MAX_VALUE);
    }

    CompletableFuture<Long> load(Path path, long start, long end) {
        // Pages that are there already must not wait behind those that are on their way.
        return startLoad(path, start, end)
                .thenCompose(deviceBytes -> deviceBytes < 0
                        ? CompletableFuture.completedFuture(deviceBytes)
                        : CompletableFuture.supplyAsync(
                                () -> awaitPages(path, start, end, deviceBytes), deviceBytes > 0 ? waiter : activator));
    }

    /** Completes with what {@link #startReading} returns. */
    CompletableFuture<Long> startLoad(Path path, long start, long end) {
        drops.withdraw(path, start, end);
        return CompletableFuture.supplyAsync(() -> startReading(path, start, end), starter);
    }

    CompletableFuture<Boolean> isCached(Path path, long start, long end) {
        return CompletableFuture.supplyAsync(
                () -> with(path, file -> Kernel.canReadAtOnce(file, start, end) ? 0 : -1) == 0, checkers);
    }

    /** Thousands come at once, and no fetch's load is to wait until all have been opened. */
    CompletableFuture<Long> startIndex(Path path, long start, long end) {
        return CompletableFuture.supplyAsync(() -> startReading(path, start, end), indexer);
    }

    CompletableFuture<Void> refresh(Path path, long start, long end) {
        long askedNanos = System.nanoTime();
        if (askedNanos - sampledNanos < SAMPLE_NANOS && askedNanos - lostNanos > ALERT_NANOS) {
            return CompletableFuture.completedFuture(null);
        }
        sampledNanos = askedNanos;
        return CompletableFuture.runAsync(
                () -> {
                    long nowNanos = System.nanoTime();
                    long missingBytes = nowNanos - askedNanos < REFRESH_LIFE_NANOS ? startReading(path, start, end) : 0;
                    if (missingBytes > 0) {
                        lostNanos = nowNanos;
                        lostBytes.addAndGet(missingBytes);
                    }
                },
                refresher);
    }

    CompletableFuture<Void> keep(Path path, long start, long end) {
        long askedNanos = System.nanoTime();
        return CompletableFuture.runAsync(
                () -> {
                    if (System.nanoTime() - askedNanos < KEEP_LIFE_NANOS) {
                        var unused = with(path, file -> activateCached(file, start, end));
                    }
                },
                refresher);
    }

    void write(Path path, Drive drive) {
        drive.write(droppable, work -> {
            writing.add(path);
            try {
                with(path, work);
            } finally {
                writing.remove(path);
            }
        });
    }

    void drop(Path path, long start, long end) {
        drops.add(path, start, end);
        if (!isDropping.getAndSet(true)) {
            dropper.execute(this::dropRound);
        }
    }

    Device device() {
        return Objects.requireNonNullElse(device, Device.UNKNOWN);
    }

    void cancelDrops() {
        drops.files().forEach(path -> drops.withdraw(path, 0, Long.MAX_VALUE));
    }

    /** Returns how many bytes the device was asked for, or -1 if the file does not have the range. */
    private long startReading(Path path, long start, long end) {
        return with(
                path,
                file -> end > file.sizeBytes() ? -1 : droppable.startReading(file, start, end, device().pieceBytes()));
    }

    /** Linux tells of others' files only by reading what is missing, so this gives up once it has met a piece's worth. */
    private long activateCached(RegularFile file, long start, long end) {
        long begunNanos = System.nanoTime();
        long missingBytes = 0;
        for (long from = start;
                from < end && missingBytes < KEEP_PIECE_BYTES && System.nanoTime() - begunNanos < KEEP_LIFE_NANOS;
                from += KEEP_PIECE_BYTES) {
            long to = Math.min(end, from + KEEP_PIECE_BYTES);
            missingBytes += droppable.startReading(file, from, to, device().pieceBytes());
            Kernel.activate(file, from, to);
        }
        return missingBytes;
    }

    private long awaitPages(Path path, long start, long end, long deviceBytes) {
        return with(path, file -> {
            if (activateInPieces(file, start, end)) {
                return deviceBytes;
            }
            // Linux keeps the pages of a read that failed, and would read them again one at a time.
            droppable.drop(file, start & -Kernel.PAGE_BYTES, end);
            return -1;
        });
    }

    /**
     * While one piece waits for a slow disk, the kernel may evict any other that is not yet active. Activating would read that
     * again 64 kB at a time, so each piece is asked for just before, and is made active before the next is waited for.
     */
    private boolean activateInPieces(RegularFile file, long start, long end) {
        long pieceBytes = device().pieceBytes();
        for (long from = start, to; from < end; from = to) {
            to = Math.min(end, (from & -Kernel.PAGE_BYTES) + pieceBytes);
            if (droppable.startReading(file, from, to, pieceBytes) > 0) {
                droppable.startReading(file, to, end, pieceBytes);
            }
            if (!Kernel.activate(file, from, to)) {
                return false;
            }
        }
        return true;
    }

    /** Returns what the work does, or -1 if the file cannot be opened. */
    private long with(Path path, Drive.Work work) {
        try (RegularFile file = RegularFile.open(path)) {
            if (device == null) {
                device = Device.under(path);
            }
            return work.on(file);
        } catch (IOException e) {
            LOG.debug("Left a file alone: {}", e.toString());
            return -1;
        }
    }

    private void dropRound() {
        for (Path path : drops.files()) {
            List<PendingDrops.Drop> due = writing.contains(path) ? List.of() : drops.nextRound(path);
            if (!due.isEmpty()) {
                try (RegularFile file = RegularFile.open(path)) {
                    due.forEach(drop -> droppable.drop(file, drop.start(), drop.end()));
                } catch (IOException e) {
                    drops.withdraw(path, 0, Long.MAX_VALUE);
                }
            }
        }
        isDropping.set(false);
        if (!drops.files().isEmpty() && !isDropping.getAndSet(true)) {
            CompletableFuture.delayedExecutor(DROP_ROUND_MILLIS, TimeUnit.MILLISECONDS, dropper)
                    .execute(this::dropRound);
        }
    }
}
