package io.foreflow.agent.server.pagecache;

import com.sun.jna.Memory;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import io.foreflow.agent.frameworks.files.RegularFile;
import io.foreflow.linux.Libc;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What the agent asks of Linux's page cache. These calls need no more than the right to read a file. All but
 * {@link #cachedPages} and {@link #canReadAtOnce} are far older than any kernel in use.
 */
final class Kernel {
    /** 4 kB, but 16 or 64 on some ARM64 kernels. */
    static final long PAGE_BYTES;

    /** Linux counts a device's traffic in these, whatever its sectors are. */
    private static final int SECTOR_BYTES = 512;

    private static final int FADV_RANDOM = 1;
    private static final int FADV_WILLNEED = 3;
    private static final int FADV_DONTNEED = 4;

    private static final int STATFS_LONGS = 15;
    private static final long EXT4_SUPER_MAGIC = 0xEF53;
    private static final long XFS_SUPER_MAGIC = 0x58465342;

    /** The same number on x86-64 and ARM64. */
    private static final long SYS_CACHESTAT = 451;

    private static final int CACHESTAT_LONGS = 5;

    private static final long SYS_PREADV2 = Platform.isARM() ? 286 : 327;
    private static final long RWF_NOWAIT = 8;

    private static final long CHECK_PIECE_BYTES = 64 << 10;
    private static final long CHECK_PIECES_MAX = 256;

    /** Any thread may write here, since nothing reads it. */
    private static final Memory DISCARDED = new Memory(CHECK_PIECE_BYTES);

    private static final int CLOCK_THREAD_CPUTIME_ID = 3;

    private static final int RUSAGE_THREAD = 1;
    private static final int RUSAGE_LONGS = 18;
    private static final int RUSAGE_INBLOCK = 11;

    private static final int O_WRONLY = 1;
    private static final int NOWHERE = Libc.open("/dev/null", O_WRONLY | Libc.O_CLOEXEC);

    static {
        Native.register(Kernel.class, Platform.C_LIBRARY_NAME);
        PAGE_BYTES = getpagesize();
    }

    private Kernel() {}

    /**
     * Starts to read the pages that are missing. Whoever reads one meanwhile waits for it, and starts no read. Returns how
     * many bytes the device was asked for.
     *
     * @param pieceBytes see {@link Device}
     */
    static long startReading(RegularFile file, long start, long end, long pieceBytes) {
        long before = deviceBytesOfThread();
        for (long at = start & -PAGE_BYTES; at < end; at += pieceBytes) {
            posix_fadvise(file.descriptor(), at, Math.min(end - at, pieceBytes), FADV_WILLNEED);
        }
        return deviceBytesOfThread() - before;
    }

    /**
     * Waits for the pages, and uses each twice without copying it, which moves it to the kernel's active list. What other
     * programs read or write only once then goes before it. Returns false if the file does not have them all.
     */
    static boolean activate(RegularFile file, long start, long end) {
        readNoFurther(file);
        for (int use = 0; use < 2; use++) {
            for (long[] at = {start}; at[0] < end; ) {
                if (sendfile(NOWHERE, file.descriptor(), at, end - at[0]) <= 0) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Starts to write the dirty pages before {@code end}, as the kernel would in time. It waits while the disk's queue is full. */
    static int startWriting(RegularFile file, long end) {
        return end > 0 ? Libc.sync_file_range(file.descriptor(), 0, end, Libc.SYNC_FILE_RANGE_WRITE) : 0;
    }

    /**
     * Writes all dirty pages, and waits for them. Returns false if any write of the file has failed since this descriptor
     * was opened, whoever else has heard of that. Of earlier failures it may or may not tell.
     */
    static boolean finishWriting(RegularFile file) {
        return Libc.sync_file_range(file.descriptor(), 0, 0, Libc.SYNC_FILE_RANGE_WRITE_AND_WAIT) == 0;
    }

    static boolean isOnExt4OrXfs(RegularFile file) {
        long[] fileSystem = new long[STATFS_LONGS];
        fstatfs(file.descriptor(), fileSystem);
        return fileSystem[0] == EXT4_SUPER_MAGIC || fileSystem[0] == XFS_SUPER_MAGIC;
    }

    /**
     * Of the pages at {@code step * stepBytes} for each step in {@code [first, end)}, which are cached. It reads none.
     *
     * <p>{@code mincore} would need the file mapped. Mapping can wait for the disk while it holds a lock on this process's
     * memory, and every other thread then stops behind it.
     *
     * @return null if Linux does not tell: before 6.5, and where the caller neither owns the file nor could write it
     */
    static @Nullable BitSet cachedPages(RegularFile file, long stepBytes, int first, int end) {
        BitSet cached = new BitSet();
        long[] range = {0, 1};
        long[] counts = new long[CACHESTAT_LONGS];
        for (int step = first; step < end; step++) {
            range[0] = step * stepBytes;
            if (syscall(SYS_CACHESTAT, file.descriptor(), range, counts, 0) != 0) {
                return null;
            }
            cached.set(step, counts[0] > 0);
        }
        return cached;
    }

    /**
     * Whether reading the range would wait for no disk. Of over 16 MB it tries pieces, evenly spread. Unlike {@link #cachedPages} it
     * works on other users' files, and does not count pages that are still on their way. Some kernels start to read the piece that is
     * missing, which costs a seek. So it first asks, where Linux tells, and its first piece is one page. It is false before Linux 4.14, and on a file system that cannot tell.
     */
    static boolean canReadAtOnce(RegularFile file, long start, long end) {
        BitSet first = start == end ? null : cachedPages(file, start, 1, 2);
        if (first != null && first.isEmpty()) {
            return false;
        }
        readNoFurther(file);
        long stepBytes = Math.max(CHECK_PIECE_BYTES, (end - start) / CHECK_PIECES_MAX);
        boolean isCached = start == end || readsAtOnce(file, start, 1);
        for (long at = start; at < end && isCached; at += stepBytes) {
            isCached = readsAtOnce(file, at, Math.min(CHECK_PIECE_BYTES, end - at));
        }
        return isCached;
    }

    private static boolean readsAtOnce(RegularFile file, long offset, long bytes) {
        long[] vector = {Pointer.nativeValue(DISCARDED), bytes};
        return syscall(SYS_PREADV2, file.descriptor(), vector, 1, offset, 0, RWF_NOWAIT) == bytes;
    }

    /**
     * Frees the clean pages that lie wholly in the range and that no socket holds, even if their disk has failed to write
     * them. So only {@link DroppablePages} may call it.
     */
    static void dontNeed(RegularFile file, long start, long end) {
        // A length of 0 would mean the rest of the file.
        if (start < end) {
            posix_fadvise(file.descriptor(), start, end - start, FADV_DONTNEED);
        }
    }

    /** Turns the kernel's own read-ahead off for this descriptor. */
    static void readNoFurther(RegularFile file) {
        posix_fadvise(file.descriptor(), 0, 0, FADV_RANDOM);
    }

    /** How much the calling thread has ever asked block devices for. */
    static long deviceBytesOfThread() {
        long[] usage = new long[RUSAGE_LONGS];
        getrusage(RUSAGE_THREAD, usage);
        return usage[RUSAGE_INBLOCK] * SECTOR_BYTES;
    }

    static long processorNanosOfThread() {
        long[] time = new long[2];
        clock_gettime(CLOCK_THREAD_CPUTIME_ID, time);
        return time[0] * 1_000_000_000 + time[1];
    }

    private static native int getpagesize();

    private static native int clock_gettime(int clock, long[] time);

    private static native int posix_fadvise(int descriptor, long offset, long length, int advice);

    private static native int fstatfs(int descriptor, long[] fileSystem);

    private static native long sendfile(int to, int from, long[] offset, long count);

    private static native long syscall(long number, long descriptor, long[] range, long[] counts, long flags);

    private static native long syscall(
            long number, long descriptor, long[] vectors, long count, long offset, long offsetHigh, long flags);

    private static native int getrusage(int who, long[] usage);
}
