package io.foreflow.agent.scheduler;

/**
 * One disk at one moment, with its totals since the scheduler started.
 *
 * @param limit how many streams the gate allows
 * @param bytesPerSecond the best throughput measured lately, or 0 if the disk has not been busy
 * @param seeks whether it behaves like a spinning disk, and so is read ahead
 * @param remainingBytes the map output on it that has not been fetched
 * @param reads contiguous reads that it has finished, for fetches or for the cache
 * @param readBytes their size
 * @param idleWithWorkNanos how long it has read nothing while fetches waited for it
 */
public record DiskStatus(
        int disk,
        int streams,
        int waiting,
        int limit,
        long bytesPerSecond,
        boolean seeks,
        long remainingBytes,
        long reads,
        long readBytes,
        long idleWithWorkNanos) {}
