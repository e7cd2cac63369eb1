package io.foreflow.agent.server.pagecache;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import io.foreflow.agent.frameworks.files.RegularFile;

/**
 * What the agent asks of Linux's page cache. These calls need no more than the right to read a file, and are far older
 * than any kernel in use. {@code mincore} and {@code cachestat} are not among them, because they tell nothing of
 * another user's file.
 */
final class Kernel {
    static final long PAGE_BYTES = 4096;

    private static final int FADV_RANDOM = 1;
    private static final int FADV_WILLNEED = 3;
    private static final int FADV_DONTNEED = 4;

    private static final int RUSAGE_THREAD = 1;
    private static final int RUSAGE_LONGS = 18;
    private static final int RUSAGE_INBLOCK = 11;
    private static final int SECTOR_BYTES = 512;

    static {
        Native.register(Kernel.class, Platform.C_LIBRARY_NAME);
    }

    private Kernel() {}

    /** Starts to read the pages that are missing. Whoever reads one meanwhile waits for it, and starts no read. */
    static void willNeed(RegularFile file, long start, long end) {
        posix_fadvise(file.descriptor(), start, end - start, FADV_WILLNEED);
    }

    /** Frees the clean pages that lie wholly in the range and that no socket holds, and starts to write dirty ones. */
    static void dontNeed(RegularFile file, long start, long end) {
        posix_fadvise(file.descriptor(), start, end - start, FADV_DONTNEED);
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

    private static native int posix_fadvise(int descriptor, long offset, long length, int advice);

    private static native int getrusage(int who, long[] usage);
}
