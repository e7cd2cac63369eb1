package io.foreflow.agent.scheduler.gate;

import io.foreflow.agent.scheduler.DiskStatus;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.scheduler.SchedulerSettings;
import io.foreflow.agent.scheduler.disk.PerDisk;
import io.foreflow.agent.scheduler.fetch.Read;
import io.foreflow.agent.scheduler.inventory.Inventory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The gates of a host's disks. */
public final class Gates {

    /** By disk. */
    public final List<DiskGate> all;

    private final PerDisk<DiskGate> gates;

    private final Deque<DiskGate> undecided = new ArrayDeque<>();
    private final double nicBytesPerSecond;
    private final Inventory inventory;

    public Gates(
            SchedulerSettings settings,
            double nicBytesPerSecond,
            HostScheduler.Actions actions,
            Inventory inventory,
            DiskGate.Valve valve) {
        this.nicBytesPerSecond = nicBytesPerSecond;
        this.inventory = inventory;
        gates = new PerDisk<>(disk -> new DiskGate(disk, settings, nicBytesPerSecond, actions, valve));
        all = gates.all();
    }

    public DiskGate of(int disk) {
        return gates.of(disk);
    }

    /** The disk's gate, which is to decide again. */
    public DiskGate touch(int disk) {
        DiskGate gate = of(disk);
        if (!gate.undecided) {
            gate.undecided = true;
            undecided.add(gate);
        }
        return gate;
    }

    /** For when there may be something new to read ahead. */
    public void touchAll() {
        for (int disk = 0; disk < all.size(); disk++) {
            touch(disk);
        }
    }

    public void progressed(Read read, long bytes, long nowNanos) {
        if (of(read.output.disk).progressed(read, bytes, nowNanos)) {
            touch(read.output.disk);
        }
    }

    /** The gate that has waited longest to decide again. */
    public @Nullable DiskGate takeUndecided() {
        return undecided.poll();
    }

    /** Lets every gate age its fetches, and shares the host's link out again among the disks' queues. */
    public void tick(long nowNanos) {
        double waitingBytes = 0;
        for (DiskGate gate : all) {
            waitingBytes += (double) gate.queue.bytes;
        }
        for (int disk = 0; disk < all.size(); disk++) {
            DiskGate gate = touch(disk);
            double share = gate.queue.bytes == 0 ? 1 : (double) gate.queue.bytes / waitingBytes;
            gate.tick(share * nicBytesPerSecond, nowNanos);
        }
    }

    /** Every fetch that is being read from a disk. */
    public void forEachReleased(Consumer<Read> action) {
        all.forEach(gate -> gate.forEachReleased(action));
    }

    public List<DiskStatus> statuses() {
        return IntStream.range(0, all.size())
                .mapToObj(disk -> all.get(disk).status(inventory.remainingBytes(disk)))
                .toList();
    }
}
