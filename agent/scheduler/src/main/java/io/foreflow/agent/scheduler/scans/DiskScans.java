package io.foreflow.agent.scheduler.scans;

import io.foreflow.agent.scheduler.KernelQueue;
import io.foreflow.agent.scheduler.Load;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Decides how one disk reads tables: exactly what was asked for, long reads in long runs that take turns, and short reads at
 * once. Left to themselves, the readers would take the head from each other every few megabytes. journal/scans.md has what each
 * rule gains.
 */
public final class DiskScans {
    /** One is being read, and the next is queued behind it. */
    private static final int RUNS_AT_ONCE = 2;

    private static final long RUN_BYTES_MAX = 32 << 20;
    private static final long SHORT_BYTES_MAX = 4 << 20;

    /** Parquet and ORC are read from the end backwards: the footer's length, the footer, and then indexes. */
    private static final long FOOTER_BYTES = 64 << 10;

    /** A client's runs are put off by up to this, and by half of it once the client has read {@link #HEAVY_BYTES} of the disk. */
    private static final long DELAY_NANOS_MAX = 2_000_000_000L;

    private static final double HEAVY_BYTES = 500e6;
    private static final int CLIENTS_MAX = 1024;

    private final ScanMemory memory;
    private final long stepBytes;
    private final KernelQueue kernel;
    private final Queue<Scan> waiting = new PriorityQueue<>((one, other) -> Long.signum(one.dueNanos - other.dueNanos));

    /** By the hash of the client's name, the least recent first. */
    private final Int2LongLinkedOpenHashMap bytesByClient = new Int2LongLinkedOpenHashMap();

    private int loading;

    /**
     * @param stepBytes readers can be stopped only at multiples of this from their start
     * @param deviceBytes how much the device has ever moved, for any program
     */
    public DiskScans(ScanMemory memory, long stepBytes, LongSupplier deviceBytes) {
        this.memory = memory;
        this.stepBytes = stepBytes;
        kernel = new KernelQueue(stepBytes, deviceBytes);
    }

    /** The reader has come to a step. The first is at its start. */
    public void reached(Scan scan, long position, long nowNanos) {
        scan.position = position;
        scan.begunTo = Math.max(scan.begunTo, position);
        freeBehind(scan);
        if (position == scan.start) {
            scan.isReadAgain = memory.wasDroppedInVain(scan);
            long end = Math.min(scan.end, sureTo(scan));
            if (end - position <= SHORT_BYTES_MAX) {
                begin(new Run(scan, Math.max(0, Math.min(position, scan.fileBytes - FOOTER_BYTES)), end, true));
            }
        }
        if (!scan.isWaiting && wantsRun(scan)) {
            double bytes = (double) bytesByClient.get(scan.client.hashCode());
            scan.dueNanos = nowNanos + (long) ((double) DELAY_NANOS_MAX * bytes / (bytes + HEAVY_BYTES));
            scan.isWaiting = true;
            waiting.add(scan);
        }
        beginRuns(nowNanos);
    }

    /** The reader has finished, or has hung up. */
    public void ended(Scan scan) {
        if (scan.isWaiting) {
            waiting.remove(scan);
        }
        scan.position = Long.MAX_VALUE;
        freeBehind(scan);
    }

    public void loadEnded(Run run, Load.Outcome outcome, long nowNanos) {
        run.outcome = outcome;
        if (!run.overtakes) {
            loading--;
            kernel.ended(run.sizeBytes(), outcome, nowNanos);
        }
        freeBehind(run.scan);
        beginRuns(nowNanos);
    }

    /** One that may stop early earns as much ahead of it as it has read. */
    private long sureTo(Scan scan) {
        return scan.mayStopEarly() ? 2 * scan.position - scan.start + stepBytes : scan.end;
    }

    /** A reader asks for its next run when half of one is left, so that on a quiet disk it never waits. */
    private boolean wantsRun(Scan scan) {
        return scan.begunTo < Math.min(scan.end, sureTo(scan))
                && 2 * (scan.begunTo - scan.position) <= Math.min(runBytes(), sureTo(scan) - scan.position);
    }

    private long runBytes() {
        long bytes = Math.min(Math.min(RUN_BYTES_MAX, kernel.runBytes()), memory.freeBytes());
        return Math.max(1, bytes / stepBytes) * stepBytes;
    }

    private void beginRuns(long nowNanos) {
        while (loading < RUNS_AT_ONCE && !waiting.isEmpty()) {
            Scan scan = waiting.remove();
            scan.isWaiting = false;
            loading++;
            kernel.begun(nowNanos);
            begin(new Run(
                    scan, scan.begunTo, Math.min(scan.begunTo + runBytes(), Math.min(scan.end, sureTo(scan))), false));
        }
    }

    private void begin(Run run) {
        Scan scan = run.scan;
        scan.begunTo = run.end;
        scan.runs.add(run);
        memory.aheadBytes += run.sizeBytes();
        int client = scan.client.hashCode();
        bytesByClient.putAndMoveToLast(client, bytesByClient.get(client) + run.sizeBytes());
        if (bytesByClient.size() > CLIENTS_MAX) {
            bytesByClient.removeFirstLong();
        }
        scan.load(run);
    }

    /** Pages that were there already are somebody else's, and stay. */
    private void freeBehind(Scan scan) {
        for (Run run; (run = scan.runs.peek()) != null && run.outcome != null && run.end <= scan.position; ) {
            scan.runs.remove();
            memory.aheadBytes -= run.sizeBytes();
            if (run.outcome == Load.Outcome.FROM_DISK
                    && !run.overtakes
                    && !scan.isReadAgain
                    && memory.mustMakeRoom(scan.end - scan.start)) {
                memory.dropped(run);
                scan.drop(run);
            }
        }
    }
}
