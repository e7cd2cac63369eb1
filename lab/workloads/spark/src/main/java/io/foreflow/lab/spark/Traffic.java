package io.foreflow.lab.spark;

/**
 * One job's shuffles, by Spark's own task metrics.
 *
 * @param writtenBytes counts a map that ran again once
 * @param localBytes read straight from files on the reducer's own host
 * @param fetchWaitMaxMillis the longest that one task waited for blocks, in all
 */
record Traffic(
        long writtenBytes,
        long remoteBytes,
        long localBytes,
        int mapsRerun,
        int fetchesFailed,
        int tasksLost,
        long fetchWaitMaxMillis) {
    static final Traffic NONE = new Traffic(0, 0, 0, 0, 0, 0, 0);

    /** For a query that may stop before it has read all that it wrote. */
    Traffic withoutUnread() {
        long neededBytes = Math.min(writtenBytes, remoteBytes + localBytes);
        return new Traffic(
                neededBytes, remoteBytes, localBytes, mapsRerun, fetchesFailed, tasksLost, fetchWaitMaxMillis);
    }

    Traffic plus(Traffic other) {
        return new Traffic(
                writtenBytes + other.writtenBytes,
                remoteBytes + other.remoteBytes,
                localBytes + other.localBytes,
                mapsRerun + other.mapsRerun,
                fetchesFailed + other.fetchesFailed,
                tasksLost + other.tasksLost,
                Math.max(fetchWaitMaxMillis, other.fetchWaitMaxMillis));
    }
}
