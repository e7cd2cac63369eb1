package io.foreflow.agent.scheduler;

import io.foreflow.agent.scheduler.readahead.WaveReadAhead;
import io.foreflow.common.model.Block;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Saves a contended disk the seeks between blocks of middling size. When one has its turn, its neighbours in the file are
 * read into the cache in the same stream: those whose fetches are waiting, and on the host's busiest disks those that
 * are predicted too. Unlike small blocks they are too large for it to pay to hold fetches until they can be combined.
 */
final class Runs {
    /** A longer block loses under 4% to its seek. */
    private static final int BLOCK_SEEKS_MAX = 24;
    /** A run cannot yield, so it must not keep an urgent fetch waiting for long. */
    private static final int RUN_SEEKS_MAX = 64;
    /** No spinning disk reads a seek's worth of bytes this often in a second. */
    private static final int SEEKLESS_PER_SECOND = 400;
    /** Of the most that any of the host's disks has left to read. */
    private static final double BUSIEST_SHARE = 0.7;

    /** One stream that reads several blocks into the cache. */
    static final class Run extends Fetch {
        Run(Block range) {
            super(range, UNKNOWN_HOST);
        }
    }

    private final Stager stager;
    private final long seekBytes;
    private final Map<Block, Read> reading = new HashMap<>();
    private boolean[] busiest = new boolean[0];

    /** Takes about what a spinning disk could read in the time of one seek. */
    Runs(Stager stager, long seekBytes) {
        this.stager = stager;
        this.seekBytes = seekBytes;
    }

    /** Call it about once a second. */
    void findBusiest(Inventory inventory, List<DiskGate> gates) {
        double[] seconds = new double[gates.size()];
        double longest = 0;
        for (int disk = 0; disk < seconds.length; disk++) {
            double rate = gates.get(disk).profile.bytesPerSecond();
            seconds[disk] = rate > 0 ? (double) inventory.remainingBytes(disk) / rate : 0;
            longest = Math.max(longest, seconds[disk]);
        }
        busiest = new boolean[seconds.length];
        for (int disk = 0; disk < seconds.length; disk++) {
            busiest[disk] = seconds[disk] >= BUSIEST_SHARE * longest;
        }
    }

    /** The stream to open for a waiter whose turn has come: itself, or a run that it and others then wait for. */
    Read streamFor(Read read, DiskGate gate, long nowNanos) {
        double rate = gate.profile.bytesPerSecond();
        boolean seeks = rate > 0 && rate < (double) (SEEKLESS_PER_SECOND * seekBytes) && !gate.profile.isRoomy();
        // While a queue is overdue, nothing may be served out of turn.
        boolean contended = gate.waiting.size() > 1 && !read.overdue;
        if (!seeks || !contended || read.sizeBytes > BLOCK_SEEKS_MAX * seekBytes || !mayJoin(read)) {
            return read;
        }
        LocalOutput output = read.output;
        boolean early = output.disk < busiest.length && busiest[output.disk];
        int first = read.block().firstPartition();
        int end = read.block().endPartition();
        while (end < output.file.partitions()
                && joins(gate, output, end, output.file.sizeBytes(first, end + 1), early)) {
            end++;
        }
        while (first > 0 && joins(gate, output, first - 1, output.file.sizeBytes(first - 1, end), early)) {
            first--;
        }
        if (end - first == 1) {
            return read;
        }
        for (int partition = first; partition < end; partition++) {
            Read waiter = waiterFor(gate, output, partition);
            if (waiter != null) {
                waiter.joinedRun = true;
                gate.passOver(waiter, nowNanos);
            }
            stager.include(output, new Block(output.file, partition, partition + 1), waiter);
        }
        Block range = new Block(output.file, first, end);
        Read run = new Read(new Run(range), output, range.sizeBytes(), true);
        run.rank = read.rank;
        reading.put(range, run);
        return run;
    }

    /** Returns the run that read this range, if one did. */
    @Nullable
    Read readEnded(Block range, boolean complete, long nowNanos) {
        Read run = reading.remove(range);
        for (int partition = range.firstPartition(); run != null && partition < range.endPartition(); partition++) {
            stager.readEnded(new Block(range.output(), partition, partition + 1), complete, nowNanos);
        }
        return run;
    }

    private boolean joins(DiskGate gate, LocalOutput output, int partition, long runBytes, boolean early) {
        if (runBytes > RUN_SEEKS_MAX * seekBytes || !stager.fits(runBytes)) {
            return false;
        }
        return waiterFor(gate, output, partition) != null
                || (early
                        && output.awaitedAt(partition) != Read.UNANNOUNCED
                        && stager.canSpare(runBytes)
                        && isFree(new Block(output.file, partition, partition + 1)));
    }

    private @Nullable Read waiterFor(DiskGate gate, LocalOutput output, int partition) {
        for (int i = 0; i < gate.waiting.size(); i++) {
            Read read = gate.waiting.get(i);
            if (read.output == output && read.block().firstPartition() == partition && mayJoin(read)) {
                return read;
            }
        }
        return null;
    }

    /** Requests for several blocks have their own ways into the cache. */
    private boolean mayJoin(Read read) {
        Block block = read.block();
        return !read.isStaging()
                && !read.joinedRun
                && !read.output.file.hasSlowStartingReducers()
                && read.fetch.followers().isEmpty()
                && block.endPartition() == block.firstPartition() + 1
                && isFree(block);
    }

    private boolean isFree(Block block) {
        return block.sizeBytes() >= WaveReadAhead.BLOCK_SEEKS_MAX * seekBytes && !stager.hasBegun(block);
    }
}
