package io.foreflow.linux;

import java.nio.file.Path;

/** A file system's inodes, which Java has no call to count. */
public record Inodes(long free, long total) {
    /** Also those of a file system that has no limit. */
    public static final Inodes UNKNOWN = new Inodes(0, 0);

    // Of a struct statfs, in longs.
    private static final int LONGS = 15;
    private static final int ALL = 5;
    private static final int FREE = 6;

    /** It may wait for the disk. */
    public static Inodes under(Path directory) {
        long[] counts = new long[LONGS];
        return Libc.statfs(directory.toString(), counts) != 0 || counts[ALL] <= 0
                ? UNKNOWN
                : new Inodes(counts[FREE], counts[ALL]);
    }
}
