package io.foreflow.agent.scheduler.cache;

import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.scheduler.Load;
import io.foreflow.agent.scheduler.inventory.LocalOutput;
import io.foreflow.common.model.Block;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Nothing is read ahead while {@linkplain BlockCache#seemsAllCached all seems cached}, so no load would show when that
 * stops being true. This loads single blocks of the shuffles that are being read, one at a time, to find out.
 */
public final class CacheProbe {
    /** Each probe wakes two threads, which costs as much as passing some blocks on. */
    private static final long INTERVAL_NANOS = 50_000_000;

    /** One that takes longer is waiting for a disk. */
    private static final long PATIENCE_NANOS = 200_000_000;

    /** Longer blocks are read ahead whatever seems to be cached. */
    public static final long BLOCK_MAX_BYTES = 16_000_000;

    private final BlockCache cache;
    private final HostScheduler.Actions actions;
    private final SplittableRandom random = new SplittableRandom(0);

    private @Nullable Load inFlight;
    private long startedNanos;

    public CacheProbe(BlockCache cache, HostScheduler.Actions actions) {
        this.cache = cache;
        this.actions = actions;
    }

    /** Some of this file is about to be read. */
    public void check(LocalOutput output, long nowNanos) {
        long passedNanos = Math.abs(nowNanos - startedNanos);
        if (passedNanos < INTERVAL_NANOS || !cache.seemsAllCached() || output.removed) {
            return;
        }
        if (inFlight == null) {
            Block block = choose(output);
            if (block.sizeBytes() == 0) {
                // It would show nothing. Nobody fetches such blocks, so they are most of those that are left.
                return;
            }
            startedNanos = nowNanos;
            if (block.sizeBytes() <= BLOCK_MAX_BYTES) {
                inFlight = new Load(block);
                actions.load(inFlight);
            }
        } else if (passedNanos > PATIENCE_NANOS) {
            inFlight = null;
            cache.found(false);
        }
    }

    public void ended(Load probe, Load.Outcome outcome) {
        inFlight = probe == inFlight ? null : inFlight;
        // A short query's files are often deleted under it.
        if (outcome != Load.Outcome.FAILED) {
            cache.found(outcome == Load.Outcome.WAS_CACHED);
        }
    }

    /** Not the block that is asked for, which the server may get to first, and if possible none that it has just read. */
    private Block choose(LocalOutput output) {
        int start = random.nextInt(output.file.partitions());
        int partition = cache.skipHeldAndDone(output, start);
        partition = partition < output.file.partitions() ? partition : start;
        return new Block(output.file, partition, partition + 1);
    }
}
