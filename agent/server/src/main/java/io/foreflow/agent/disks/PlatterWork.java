package io.foreflow.agent.disks;

import io.foreflow.agent.scheduler.cost.DiskCost;

/**
 * Teaches a spinning device's cost what its platters have done. Linux counts a write when the disk's cache has taken it, and later
 * reads wait while it is written out. Taken as they come, the counts would show a disk that is by turns ten times too fast and too slow.
 * journal/one-measure-of-a-disk.md has the figures. Pure.
 */
final class PlatterWork {
    /** A slow disk ends one or two requests between looks, which says little, so their counts are gathered for this long. */
    private static final double SAMPLE_SECONDS = 0.7;

    private final DiskCost cost;
    private final double cacheBytes;
    private final double mostBytesPerSecond;

    // The writes that may still be in the cache.
    private double cachedWrites;
    private double cachedBytes;

    // The sample that is being gathered.
    private double requests;
    private double bytes;
    private double seconds;

    PlatterWork(DiskCost cost, int disks, long seekBytes) {
        this.cost = cost;
        cacheBytes = (double) disks * SlowWork.CACHE_SEEKS * (double) seekBytes;
        mostBytesPerSecond = disks * SlowRate.PLATTER_BYTES_PER_SECOND_MAX;
    }

    /** Call it after each look, with what the device has finished, or for how long it has finished nothing. */
    void finished(DeviceCounts work, double stalledSeconds) {
        requests += (double) work.reads();
        bytes += (double) work.readBytes();
        seconds += work.workingS();
        addWrites(work, stalledSeconds > 0 ? 0 : Math.max(0, DiskMonitor.LOOK_NANOS / 1e9 - work.workingS()));
        if (Math.max(seconds, secondsFor(requests, bytes)) >= SAMPLE_SECONDS) {
            cost.counted(Math.round(requests), Math.round(bytes), seconds);
            requests = bytes = seconds = 0;
        } else {
            cost.counted(0, 0, 0);
        }
        // A disk that is emptying its cache has not stalled.
        cost.countedStall(Math.max(0, stalledSeconds - secondsFor(0, cachedBytes)));
    }

    /** Cached writes count once they have taken time that the reads do not explain, or later writes have pushed them out. */
    private void addWrites(DeviceCounts work, double idleSeconds) {
        cachedWrites += (double) work.writes();
        cachedBytes += (double) work.writtenBytes();
        double owedSeconds = secondsFor(cachedWrites, cachedBytes);
        if (owedSeconds == 0) {
            return;
        }
        double unexplainedSeconds = work.workingS() - cost.secondsForRequests(work.reads(), work.readBytes());
        double paidShare = Math.min(1, Math.max(0, unexplainedSeconds) / owedSeconds);
        double goneShare = Math.max(paidShare, 1 - cacheBytes / Math.max(1, cachedBytes));
        boolean hasLargerCache = (double) work.writtenBytes()
                > mostBytesPerSecond * (double) Math.min(work.busyMillis(), work.writeMillis()) / 1e3;
        double writtenShare = hasLargerCache ? paidShare : goneShare;
        requests += writtenShare * cachedWrites;
        bytes += writtenShare * cachedBytes;
        double keptShare = Math.max(0, 1 - goneShare - idleSeconds / owedSeconds);
        cachedWrites *= keptShare;
        cachedBytes *= keptShare;
    }

    private double secondsFor(double someRequests, double someBytes) {
        return cost.secondsForRequests(Math.round(someRequests), Math.round(someBytes));
    }
}
