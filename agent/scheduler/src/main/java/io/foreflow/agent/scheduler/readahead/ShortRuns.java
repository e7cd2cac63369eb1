package io.foreflow.agent.scheduler.readahead;

import io.foreflow.agent.scheduler.cache.BlockCache;
import io.foreflow.agent.scheduler.fetch.Deadlines;
import io.foreflow.agent.scheduler.fetch.Read;
import io.foreflow.agent.scheduler.gate.Backlog;
import io.foreflow.agent.scheduler.gate.DiskGate;
import io.foreflow.agent.scheduler.gate.DiskQueue;
import io.foreflow.agent.scheduler.gate.Gates;
import io.foreflow.agent.scheduler.inventory.LocalOutput;
import io.foreflow.common.model.Block;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Takes a disk's turns from the policies while its fetches cannot wait for whole runs. With one for each, a few hundred
 * that are scattered over files would wait for minutes.
 */
public final class ShortRuns implements ReadPolicy {
    /** A run of this many seeks' worth still keeps a disk reading for most of its time. */
    private static final int RUN_SEEKS = 6;

    private final BlockCache cache;
    private final Gates gates;
    private final Runs runs;

    public ShortRuns(BlockCache cache, Gates gates, long seekBytes) {
        this.cache = cache;
        this.gates = gates;
        this.runs = new Runs(cache, gates, seekBytes);
    }

    public boolean areDue(DiskGate gate, @Nullable Read waiter, long nowNanos) {
        return gate.profile.seeks()
                && (gate.isTight
                        || (waiter != null && (waiter.turn.keepsAlive() || waiter.isOlderThanOverdue(nowNanos))));
    }

    /**
     * Judges whether reading only what has been asked for would end every hold within a minute, where reading more might
     * not. A disk that is further behind than that catches up sooner if it saves seeks. Call it about once a second.
     */
    public void judge(DiskGate gate, long nowNanos) {
        Backlog backlog = gate.queue.misses;
        Read oldest = oldest(gate, gate.queue.reads.isEmpty() ? null : gate.queue.reads.first(), nowNanos);
        gate.isTight = oldest != null
                && backlog.nanos() < Deadlines.HOLD_NANOS
                && backlog.keepsWaiting(oldest, nowNanos, Deadlines.OVERDUE_NANOS, nowNanos);
        gate.queue.keepAlives.hasNoSlack = oldest != null
                && gate.isTight
                && backlog.keepsWaiting(oldest, nowNanos, Deadlines.NO_SLACK_NANOS, nowNanos);
    }

    @Override
    public @Nullable Block propose(int disk, @Nullable Read waiter, long nowNanos) {
        DiskGate gate = gates.of(disk);
        boolean keepsAlive = waiter != null && waiter.turn.keepsAlive();
        Read read = gate.isTight && !keepsAlive ? oldest(gate, waiter, nowNanos) : waiter;
        if (read == null || !mayLoad(read)) {
            return null;
        }
        LocalOutput output = read.output;
        IntPredicate isWanted = gate.isTight || keepsAlive ? output::isAskedFor : output.shuffle.seen::get;
        long maxBytes = Math.min(Math.min(RUN_SEEKS * runs.seekBytes, gate.runBytes()), cache.freeBytes());
        return runs.extend(output, read.firstPartition, read.endPartition, maxBytes, isWanted);
    }

    /** The waiter, or an older fetch that waits for its connection and could be loaded meanwhile, or whose reader is moving. */
    private @Nullable Read oldest(DiskGate gate, @Nullable Read waiter, long nowNanos) {
        cache.budget.spend(DiskQueue.CHOICES_MAX);
        return gate.queue
                .misses
                .oldest()
                .filter(read -> waiter == null || read.serial() < waiter.serial())
                .filter(read -> read.stage() == Read.Stage.BLOCKED
                        && (mayLoad(read) || read.connection.quietNanos(nowNanos) < Deadlines.SILENT_NANOS))
                .findFirst()
                .orElse(waiter);
    }

    private boolean mayLoad(Read read) {
        LocalOutput output = read.output;
        return output.shuffle.live
                && read.isLoadable()
                && read.sizeBytes <= Math.min(runs.usualBytes / 2, cache.freeBytes())
                && read.sizeBytes <= gates.of(output.disk).kernel.blockMaxBytes()
                && cache.lacks(output, read.firstPartition)
                && !cache.holdsAny(output, read.firstPartition, read.endPartition);
    }
}
