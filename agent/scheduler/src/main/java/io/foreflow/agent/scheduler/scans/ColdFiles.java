package io.foreflow.agent.scheduler.scans;

import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;

/**
 * The files of which a short read has just needed the disk. Linux tells only a file's owner what is cached, but a task reads a
 * footer before the columns, and the kernel keeps a footer and its checksums for longer than those.
 */
final class ColdFiles {
    private static final int FILES_MAX = 256;

    /** After this, another reader may have brought the file in. */
    private static final long LIFE_NANOS = 5_000_000_000L;

    /** The oldest first. */
    private final Object2LongLinkedOpenHashMap<String> missedNanos = new Object2LongLinkedOpenHashMap<>();

    void add(String file, long nowNanos) {
        missedNanos.putAndMoveToLast(file, nowNanos);
        if (missedNanos.size() > FILES_MAX) {
            missedNanos.removeFirstLong();
        }
    }

    /** Returns whether the file is cold. The caller is about to read it, so it is forgotten. */
    boolean take(String file, long nowNanos) {
        return missedNanos.containsKey(file) && nowNanos - missedNanos.removeLong(file) < LIFE_NANOS;
    }
}
