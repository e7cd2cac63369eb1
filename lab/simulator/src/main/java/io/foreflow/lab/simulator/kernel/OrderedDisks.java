package io.foreflow.lab.simulator.kernel;

import io.foreflow.agent.scheduler.Load.Outcome;
import io.foreflow.agent.scheduler.cost.DiskCost;
import io.foreflow.agent.scheduler.queue.DiskQueue;
import io.foreflow.agent.scheduler.scans.DiskScans;
import io.foreflow.agent.scheduler.scans.Run;
import io.foreflow.agent.scheduler.scans.Scan;
import io.foreflow.agent.scheduler.scans.ScanMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Plays an agent's threads and a DataNode's hook around the production {@link DiskQueue} and {@link DiskScans}. */
public final class OrderedDisks {
    /** A DataNode's hook can stop a reader this often. */
    private static final long STEP_BYTES = 2 << 20;

    private final PageCache cache;
    private final ScanMemory memory;
    private final List<DiskQueue> orders = new ArrayList<>();
    private final List<DiskScans> scans = new ArrayList<>();

    public OrderedDisks(PageCache cache, int disks, ScanMemory memory) {
        this.cache = cache;
        this.memory = memory;
        IntStream.range(0, disks).forEach(disk -> {
            orders.add(new DiskQueue(new DiskCost(), DiskCost.USUAL_SEEK_BYTES, cache.queueOf(disk)));
            scans.add(new DiskScans(memory, STEP_BYTES, orders.get(disk)));
        });
    }

    /** Each disk's cost hears what the kernel has counted. An agent does so four times a second. */
    public void count() {
        for (int disk = 0; disk < orders.size(); disk++) {
            cache.queueOf(disk).count(orders.get(disk).cost());
        }
    }

    public DiskQueue queueOf(int disk) {
        return orders.get(disk);
    }

    /** The agent has been replaced, and its reads will not be heard of. The scans that have begun go on here. */
    public void abandonShuffles(long nowNanos) {
        orders.forEach(order -> order.abandonShuffles(nowNanos));
    }

    void scan(CachedFile file, long bytes, Runnable done) {
        new Reader(file, bytes, done).reach(0);
    }

    boolean dropsWrittenTable(CachedFile file) {
        return memory.mustMakeRoom(file.sizeBytes);
    }

    /** It takes each step as soon as that has been released and has arrived. */
    private final class Reader extends Scan {
        private final CachedFile table;
        private final long bytes;
        private final Runnable done;
        private long at;
        private long releasedTo;
        private boolean isHeld;

        Reader(CachedFile table, long bytes, Runnable done) {
            super(String.valueOf(table.position), table.sizeBytes, table.sizeBytes, 0, bytes);
            this.table = table;
            this.bytes = bytes;
            this.done = done;
        }

        void reach(long offset) {
            at = offset;
            if (at == bytes) {
                scans.get(table.disk).ended(this);
                done.run();
            } else {
                isHeld = true;
                scans.get(table.disk).reached(this, at, cache.clock.nowNanos());
                goOn();
            }
        }

        private void goOn() {
            if (isHeld && at < releasedTo) {
                isHeld = false;
                long next = Math.min(bytes, at + STEP_BYTES);
                cache.readAll(table, at, next, () -> reach(next));
            }
        }

        @Override
        protected void load(Run run) {
            cache.readAll(table, run.start, run.end, () -> scans.get(table.disk)
                    .loadEnded(run, Outcome.FROM_DISK, cache.clock.nowNanos()));
            releasedTo = run.end;
            goOn();
        }

        @Override
        protected void drop(Run run) {
            cache.drop(table, run.start, run.end);
        }
    }
}
