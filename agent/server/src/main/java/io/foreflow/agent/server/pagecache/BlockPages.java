package io.foreflow.agent.server.pagecache;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.foreflow.agent.frameworks.files.RegularFile;
import io.foreflow.agent.scheduler.queue.DiskQueue;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A real disk of HDFS's. It has threads of its own, so one that hangs delays no other. */
public final class BlockPages implements BlockDisk {
    /** Even starting a read waits while the device's queue is full, and a cached one must not wait behind that. So each has a thread. */
    private static final int SHORT_THREADS_MAX = 256;

    /** Checksums are read in steps of this, which cover 32 MB and take a third of a seek's time. */
    private static final int CHECKSUM_WINDOW_BYTES = 256 << 10;

    /** Reading this much again costs no more than one seek. */
    private static final int SEEK_BYTES = 1 << 20;

    /** After a short read that was cut, so many cold ones are looked at first. */
    private static final int WARY_READS = 32;

    /** The kernel spares pages that a socket still holds. */
    private static final long DROP_DELAY_MILLIS = 100;

    private static final int WAITERS_MAX = 16;

    private static final Logger LOG = LoggerFactory.getLogger(BlockPages.class);

    private final long number;
    private final Drive drive;
    private final DroppablePages droppable;
    private final Executor starter;
    private final Executor waiter;
    private final Executor overtakers;
    private final Executor dropper;
    private final boolean asksLinux;
    private final AtomicInteger waryReads = new AtomicInteger();

    BlockPages(long number, Drive drive, DroppablePages droppable) {
        this(number, drive, droppable, true);
    }

    /** @param asksLinux false to work as where Linux does not tell what is cached */
    BlockPages(long number, Drive drive, DroppablePages droppable, boolean asksLinux) {
        this.droppable = droppable;
        this.asksLinux = asksLinux;
        this.number = number;
        this.drive = drive;
        starter = Drive.threads("scan", 1, Integer.MAX_VALUE);
        // The disks beneath one device end their reads in any order.
        waiter = Drive.threads("await-scan", WAITERS_MAX, Integer.MAX_VALUE);
        overtakers = new ThreadPoolExecutor(
                0,
                SHORT_THREADS_MAX,
                10,
                SECONDS,
                new SynchronousQueue<>(),
                new DefaultThreadFactory("short-scan", true));
        dropper = CompletableFuture.delayedExecutor(
                DROP_DELAY_MILLIS, MILLISECONDS, Drive.threads("drop-scan", 1, Drive.WAITING_MAX));
    }

    @Override
    public CompletableFuture<Long> load(BlockFiles files, long start, long end, boolean overtakes, Runnable begun) {
        try {
            return onThreads(files, start, end, overtakes, begun);
        } catch (RejectedExecutionException allWaitForTheDisk) {
            return CompletableFuture.completedFuture(-1L);
        }
    }

    private CompletableFuture<Long> onThreads(
            BlockFiles files, long start, long end, boolean overtakes, Runnable begun) {
        return CompletableFuture.supplyAsync(() -> startReading(files, start, end), overtakes ? overtakers : starter)
                .thenCompose(deviceBytes -> {
                    if (deviceBytes < 0) {
                        return CompletableFuture.completedFuture(deviceBytes);
                    }
                    begun.run();
                    return overtakes || deviceBytes == 0
                            ? CompletableFuture.completedFuture(deviceBytes)
                            : CompletableFuture.runAsync(() -> awaitEnd(files, start, end), waiter)
                                    .thenApply(arrived -> deviceBytes);
                });
    }

    @Override
    public void drop(BlockFiles files, long start, long end) {
        dropper.execute(() -> with(files.data(), files.uid(), file -> {
            droppable.drop(file, start & -Kernel.PAGE_BYTES, end);
            return 0;
        }));
    }

    @Override
    public void flush(BlockFiles files) {
        drive.write(droppable, work -> {
            with(files.data(), files.uid(), work);
            drop(files, 0, Long.MAX_VALUE);
        });
    }

    @Override
    public long movedBytes() {
        return drive.device.movedBytes();
    }

    @Override
    public DiskQueue order() {
        return drive.order;
    }

    /** Returns how many bytes of the block and its checksums the device was asked for, or -1. */
    private long startReading(BlockFiles files, long start, long end) {
        long pieceBytes = drive.device.pieceBytes();
        return with(files.data(), files.uid(), data -> {
            long checksumBytes = with(files.checksums(), files.uid(), checksums -> {
                // A header of a few bytes comes first, and then a checksum for each equal piece of the block.
                double windowsPerByte = (double) checksums.sizeBytes()
                        / CHECKSUM_WINDOW_BYTES
                        / (double) Math.max(end, data.sizeBytes());
                long from = CHECKSUM_WINDOW_BYTES * (long) (windowsPerByte * (double) start);
                long to = CHECKSUM_WINDOW_BYTES * (long) (windowsPerByte * (double) end + 1);
                return (from > 0 ? Kernel.startReading(checksums, 0, 1, pieceBytes) : 0)
                        + Kernel.startReading(checksums, from, to, pieceBytes);
            });
            return Math.max(0, checksumBytes) + startReadingWhole(data, start, end, pieceBytes);
        });
    }

    /**
     * Each two packets of a DataNode share a page, so the kernel keeps every sixteenth page of an earlier read for longer
     * than the rest. Each would cut this read, and cost an operation of the disk, so they are dropped first. A footer has
     * none, and many readers.
     */
    private long startReadingWhole(RegularFile data, long start, long end, long pieceBytes) {
        if (end - start <= SEEK_BYTES && end < data.sizeBytes()) {
            return startReadingShort(data, start, end, pieceBytes);
        }
        long rest = (start & -Kernel.PAGE_BYTES) + pieceBytes;
        long missingBytes = droppable.startReading(data, start, Math.min(rest, end), pieceBytes);
        // Of a longer range much may be cached, so its first piece decides.
        long foundBytes = pieceBytes - missingBytes;
        if (foundBytes > Kernel.PAGE_BYTES && foundBytes <= pieceBytes / 8) {
            droppable.drop(data, rest, end);
        }
        return missingBytes + droppable.startReading(data, rest, end, pieceBytes);
    }

    /** No two such pages are neighbours, so a range whose first two are there is cached, and must not be dropped. */
    private long startReadingShort(RegularFile data, long start, long end, long pieceBytes) {
        int page = (int) (start / Kernel.PAGE_BYTES);
        BitSet cached = asksLinux ? Kernel.cachedPages(data, Kernel.PAGE_BYTES, page, page + 2) : null;
        if (cached != null) {
            if (cached.cardinality() < 2) {
                droppable.drop(data, start, end);
            }
            return droppable.startReading(data, start, end, pieceBytes);
        }
        // Only reading those two shows it, which takes an operation. That pays only while ranges do have such pages.
        if (waryReads.get() <= 0) {
            long missingBytes = droppable.startReading(data, start, end, pieceBytes);
            if (missingBytes > 0 && end - start - missingBytes > 2L * Kernel.PAGE_BYTES) {
                waryReads.set(WARY_READS);
            }
            return missingBytes;
        }
        long tail = Math.min(end, (page + 2L) * Kernel.PAGE_BYTES);
        long headBytes = droppable.startReading(data, start, tail, pieceBytes);
        if (headBytes > 0) {
            waryReads.decrementAndGet();
            droppable.drop(data, tail, end);
        }
        return headBytes + droppable.startReading(data, tail, end, pieceBytes);
    }

    private void awaitEnd(BlockFiles files, long start, long end) {
        long readBytes = with(files.data(), files.uid(), file -> {
            Kernel.readNoFurther(file);
            return file.read(new byte[1], 1, end - 1);
        });
        if (readBytes < 0) {
            // Linux keeps the pages of a read that failed, and would read them again one at a time.
            drop(files, start, end);
        }
    }

    /** Returns what the work does, or -1 if it could not be done. */
    private long with(String path, int uid, Drive.Work work) {
        try (RegularFile file = RegularFile.open(Path.of(path))) {
            if (!Files.readAttributes(Path.of("/proc/self/fd/" + file.descriptor()), "unix:uid,dev")
                    .equals(Map.of("uid", uid, "dev", number))) {
                throw new IOException(path + " is another user's, or on another disk");
            }
            return work.on(file);
        } catch (IOException | InvalidPathException e) {
            LOG.debug("Left a block alone: {}", e.toString());
            return -1;
        }
    }
}
