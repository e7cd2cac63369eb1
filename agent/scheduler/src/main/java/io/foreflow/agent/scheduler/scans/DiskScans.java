package io.foreflow.agent.scheduler.scans;

import io.foreflow.agent.scheduler.Load;
import io.foreflow.agent.scheduler.queue.DiskQueue;
import io.foreflow.agent.scheduler.queue.Transfer;

/**
 * Decides how one disk reads tables: what was asked for, long reads in long runs that take turns, and short reads at
 * once. Left to themselves, the readers would take the head from each other every few megabytes. journal/scans.md has what each
 * rule gains.
 */
public final class DiskScans {
    private static final long RUN_BYTES_MAX = 64 << 20;
    private static final long RUN_NANOS_MAX = 500_000_000;
    /** Each further scan that waits is due a run's time later, so that a crowd of them cannot shut shuffles out. */
    private static final int PROMPT_TURNS = 8;

    static final long SHORT_BYTES_MAX = 4 << 20;

    /** A stage has many tasks, so a read is taken for this part of what its job asks of the disk. */
    private static final int READS_PER_JOB = 8;

    private final ScanMemory memory;
    private final long stepBytes;
    private final DiskQueue order;
    private final Sequences sequences = new Sequences();
    private final ColdFiles coldFiles = new ColdFiles();
    private int turns;

    /** @param stepBytes readers can be stopped only at multiples of this from their start */
    public DiskScans(ScanMemory memory, long stepBytes, DiskQueue order) {
        this.memory = memory;
        this.stepBytes = stepBytes;
        this.order = order;
    }

    /** The reader has come to a step. The first is at its start. */
    public void reached(Scan scan, long position, long nowNanos) {
        scan.position = position;
        scan.begunTo = Math.max(scan.begunTo, position);
        freeBehind(scan);
        if (position == scan.start) {
            scan.isReadAgain = memory.wasDroppedInVain(scan);
            if (!scan.isLong()) {
                long end = scan.mayStopEarly() ? Math.min(scan.end, sureTo(scan)) : sequences.loadTo(scan);
                begin(new Run(scan, Math.min(position, scan.footerStart), end, null));
            } else if (!coldFiles.take(scan.file, nowNanos)) {
                begin(new Run(scan, position, position + stepBytes, null));
            }
        }
        goOn(scan, nowNanos);
    }

    /** A scan whose file is not known to be cold goes in short runs that take no turn, until one needs the disk. */
    public void goOn(Scan scan, long nowNanos) {
        if (scan.isTrying || scan.position >= scan.end || !wantsRun(scan)) {
            return;
        } else if (scan.isCached) {
            leaveOrder(scan);
            long end = Math.min(Math.min(scan.end, sureTo(scan)), scan.begunTo + inSteps(SHORT_BYTES_MAX));
            begin(new Run(scan, scan.begunTo, end, null));
        } else if (scan.waiting == null && (scan.isLong() || scan.position > scan.start) && !scan.isHeldBack()) {
            long jobBytes = READS_PER_JOB * (Math.min(scan.end, sureTo(scan)) - scan.start);
            long crowdNanos = Math.max(0, turns++ - PROMPT_TURNS) * RUN_NANOS_MAX;
            scan.waiting = new Turn(scan);
            order.add(scan.waiting, DiskQueue.delayNanos(jobBytes) + crowdNanos, nowNanos);
        }
    }

    /** The reader has finished, or has hung up. */
    public void ended(Scan scan) {
        leaveOrder(scan);
        scan.position = Long.MAX_VALUE;
        freeBehind(scan);
    }

    public void loadEnded(Run run, Load.Outcome outcome, long nowNanos) {
        run.outcome = outcome;
        // A turn's first slice may have been loaded for a dictionary, so only two in a row give the turn up.
        run.scan.isCached = outcome == Load.Outcome.WAS_CACHED && (run.overtakes || run.scan.wasLastRunCached);
        run.scan.wasLastRunCached = outcome == Load.Outcome.WAS_CACHED;
        if (outcome == Load.Outcome.FROM_DISK && run.overtakes && !run.scan.isLong()) {
            coldFiles.add(run.scan.file, nowNanos);
        }
        run.scan.isTrying &= !run.overtakes;

        freeBehind(run.scan);
        if (run.overtakes || run.scan.isCached) {
            goOn(run.scan, nowNanos);
        }
        if (run.turn != null) {
            order.sliceEnded(run.turn, run.sizeBytes(), outcome, nowNanos);
        }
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

    private void leaveOrder(Scan scan) {
        if (scan.waiting != null) {
            order.remove(scan.waiting);
            endTurn(scan);
        }
    }

    private void endTurn(Scan scan) {
        scan.waiting = null;
        turns--;
    }

    private long runBytes() {
        return inSteps(Math.min(RUN_BYTES_MAX, memory.freeBytes()));
    }

    private long inSteps(long bytes) {
        return Math.max(1, bytes / stepBytes) * stepBytes;
    }

    private void begin(Run run) {
        Scan scan = run.scan;
        scan.begunTo = run.end;
        scan.isTrying |= run.overtakes;
        scan.runs.add(run);
        memory.aheadBytes += run.sizeBytes();
        scan.load(run);
    }

    /** Pages that were there already are somebody else's, and stay. */
    private void freeBehind(Scan scan) {
        for (Run run; (run = scan.runs.peek()) != null && run.outcome != null && run.end <= scan.position; ) {
            scan.runs.remove();
            memory.aheadBytes -= run.sizeBytes();
            if (run.outcome == Load.Outcome.FROM_DISK
                    && (!run.overtakes || scan.isLong())
                    && !scan.isReadAgain
                    && memory.mustMakeRoom(scan.end - scan.start)) {
                memory.dropped(run);
                scan.drop(run);
            }
        }
    }

    /** A scan's place in the disk's order. It takes no memory until its slices begin. */
    private final class Turn extends Transfer {
        private final Scan scan;
        private long leftBytes = RUN_BYTES_MAX;

        Turn(Scan scan) {
            this.scan = scan;
        }

        @Override
        public long beginSlice(long bytes) {
            long end = Math.min(scan.end, sureTo(scan));
            Run run = new Run(
                    scan,
                    scan.begunTo,
                    Math.min(end, scan.begunTo + Math.min(inSteps(Math.min(bytes, leftBytes)), runBytes())),
                    this);
            begin(run);
            leftBytes -= run.sizeBytes();
            boolean isOver = leftBytes <= 0 || RUN_BYTES_MAX - leftBytes >= order.bytesIn(RUN_NANOS_MAX);
            if (run.end == end || isOver || memory.freeBytes() < stepBytes) {
                endTurn(scan);
            }
            return run.sizeBytes();
        }

        @Override
        public long leftBytes() {
            return Math.max(0, Math.min(scan.end, sureTo(scan)) - scan.begunTo);
        }

        @Override
        public boolean hasMore() {
            return scan.waiting == this;
        }
    }
}
