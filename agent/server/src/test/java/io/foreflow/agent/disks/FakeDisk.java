package io.foreflow.agent.disks;

import io.foreflow.agent.scheduler.cost.DiskCost;
import io.foreflow.agent.session.Timers;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** A disk that reads without a pause while it has a queue. */
public final class FakeDisk implements DiskCounters {
    public static final int STEP_MILLIS = 50;

    final String name;
    public double requestMillis = 8;
    public int queue = 1;
    boolean rotates = true;
    boolean isGone;
    public int requestBytes = 1 << 16;
    int looks;
    long cachedWrites;
    double reads;
    double bytes;
    long busyMillis;
    long readMillis;

    public FakeDisk(String name) {
        this.name = name;
    }

    public void step() {
        if (queue > 0) {
            bytes += (double) requestBytes * ((long) (reads + STEP_MILLIS / requestMillis) - (long) reads);
            reads += STEP_MILLIS / requestMillis;
            busyMillis += STEP_MILLIS;
            readMillis += (long) STEP_MILLIS * queue;
        }
    }

    /** So many writes of 1 MiB at once, which its cache answers in half a millisecond each. */
    void cacheWrites(int count) {
        cachedWrites += count;
        busyMillis += count / 2;
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public Optional<DeviceCounts> read() {
        looks++;
        return Optional.of(new DeviceCounts(
                        (long) reads,
                        (long) bytes,
                        readMillis,
                        cachedWrites,
                        cachedWrites << 20,
                        4 * cachedWrites,
                        0,
                        busyMillis,
                        queue))
                .filter(counts -> !isGone);
    }

    @Override
    public boolean saysItRotates() {
        return rotates;
    }

    /** A monitor that does all its work on the timers' thread. */
    public static DiskMonitor monitorOf(List<Path> shuffles, List<Path> tables, Timers timers) {
        return new DiskMonitor(shuffles, tables, DiskCost.USUAL_SEEK_BYTES, timers, Runnable::run);
    }
}
