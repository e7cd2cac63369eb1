package io.foreflow.scheduler;

import io.foreflow.core.model.Block;
import io.foreflow.core.model.MapOutput;
import io.foreflow.core.model.Shuffle;
import io.foreflow.core.model.Topology;
import io.foreflow.core.plan.Reports;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import java.util.List;

/** The scheduler. For now it releases every fetch at once. */
public final class PredictiveScheduler implements HostScheduler {
    private final Actions actions;

    public PredictiveScheduler(
            SchedulerSettings settings, Topology topology, int host, Actions actions, Reports reports) {
        this.actions = actions;
    }

    @Override
    public void outputWritten(MapOutput output, long nowNanos) {}

    @Override
    public void outputRemoved(MapOutput output, long nowNanos) {}

    @Override
    public void reducerSeen(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {}

    @Override
    public void resumed(long nowNanos) {}

    @Override
    public void advised(Advice advice, long nowNanos) {}

    @Override
    public void assigned(Assignments assignments, long nowNanos) {}

    @Override
    public void lapsed(long nowNanos) {}

    @Override
    public void requested(Fetch fetch, long nowNanos) {}

    @Override
    public void ready(Fetch fetch, long nowNanos) {
        actions.release(fetch);
    }

    @Override
    public void progressed(Fetch fetch, long bytes, long nowNanos) {}

    @Override
    public void heldBack(Fetch fetch, boolean held, long nowNanos) {}

    @Override
    public void ended(Fetch fetch, boolean complete, long nowNanos) {}

    @Override
    public void readAheadEnded(Block range, boolean complete, long nowNanos) {}

    @Override
    public long advance(long nowNanos) {
        return Long.MAX_VALUE;
    }

    @Override
    public SchedulerCounts counts() {
        return SchedulerCounts.ZERO;
    }

    @Override
    public List<DiskStatus> disks() {
        return List.of();
    }
}
