package io.foreflow.agent.scheduler;

import io.foreflow.agent.scheduler.readahead.FixedReadAhead;
import io.foreflow.agent.scheduler.readahead.Memory;
import io.foreflow.agent.scheduler.readahead.ReadAhead;
import io.foreflow.agent.scheduler.readahead.WaveReadAhead;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Connects a {@link ReadAhead} to the gates, which its reads pass like any others. */
final class SmallReads implements ReadAhead.Host {
    /** A read of many blocks into the cache. */
    static final class Range extends Fetch {
        Range(Block block) {
            super(block, UNKNOWN_HOST);
        }
    }

    final ReadAhead readAhead;

    private final Inventory inventory;
    private final List<DiskGate> gates;
    private final Guide guide;
    private final Stager.Host scheduler;
    private final Map<Block, Read> ranges = new HashMap<>();

    SmallReads(
            SchedulerSettings settings,
            Memory memory,
            Inventory inventory,
            List<DiskGate> gates,
            Guide guide,
            Stager.Host scheduler) {
        this.inventory = inventory;
        this.gates = gates;
        this.guide = guide;
        this.scheduler = scheduler;
        if (settings.fixedReadAhead().isPresent()) {
            readAhead =
                    new FixedReadAhead(memory, settings.fixedReadAhead().get().bytes(), this);
        } else {
            readAhead = settings.readAhead()
                    ? new WaveReadAhead(memory, settings.largeFetch().bytes(), this)
                    : ReadAhead.NONE;
        }
    }

    /** Takes charge of a ready fetch, unless it should go to its gate now. */
    boolean claim(Read read, long nowNanos) {
        read.stage = Read.Stage.STAGING;
        read.activeNanos = nowNanos;
        return read.sizeBytes < readAhead.blockBytesMax() && readAhead.hold(read.fetch, nowNanos);
    }

    /** Returns whether the range was one of ours. */
    boolean readEnded(Block range, boolean complete, long nowNanos) {
        Read read = ranges.get(range);
        // One that still waits at its gate cannot have ended: that was another reader's read of the same range.
        if (read == null || read.stage != Read.Stage.RUNNING) {
            return false;
        }
        ranges.remove(range);
        scheduler.dequeue(read);
        readAhead.readEnded(range, complete, nowNanos - read.activeNanos, nowNanos);
        return true;
    }

    @Override
    public void serveFromDisk(Fetch fetch) {
        Read read = Objects.requireNonNull(fetch.read);
        // The time that it was held counts towards the gate's limit on waiting.
        scheduler.enqueue(read, read.activeNanos);
    }

    @Override
    public void serveFromCache(Fetch fetch) {
        scheduler.serveFromCache(Objects.requireNonNull(fetch.read));
    }

    @Override
    public void read(Block range, long nowNanos) {
        LocalOutput output = Objects.requireNonNull(inventory.find(range.output()));
        Read read = new Read(new Range(range), output, range.sizeBytes(), false);
        ranges.put(range, read);
        scheduler.guide(read);
        scheduler.enqueue(read, nowNanos);
    }

    @Override
    public void drop(Block range) {
        scheduler.drop(range);
    }

    @Override
    public List<MapOutput> outputsOf(long shuffle) {
        LocalShuffle local = inventory.shuffle(shuffle);
        return local == null
                ? List.of()
                : local.outputs.stream().map(output -> output.file).toList();
    }

    @Override
    public int tierOf(long shuffle) {
        return guide.tierOf(shuffle);
    }

    @Override
    public boolean isContended(int disk) {
        return !gates.get(disk).waiting.isEmpty();
    }
}
