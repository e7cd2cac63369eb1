package io.foreflow.lab.baselines;

import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.scheduler.SchedulerCounts;
import io.foreflow.common.model.Topology;
import io.foreflow.lab.scenario.SlowFlows;
import it.unimi.dsi.fastutil.objects.ReferenceOpenHashSet;
import java.util.Set;
import java.util.function.Function;

/** Shows {@link SlowFlows} a simulated host's large cross-rack fetches. */
final class Rehasher extends SchedulerWrapper {
    private final long largeBytes;
    private final Topology topology;
    private final int rack;
    private final Set<Fetch> heldBack = new ReferenceOpenHashSet<>();
    private final SlowFlows<Fetch> flows = new SlowFlows<>(heldBack::contains, this::rehash);
    private long nowNanos;
    private long lookedNanos;

    Rehasher(
            long largeBytes,
            Topology topology,
            int host,
            HostScheduler.Actions caller,
            Function<HostScheduler.Actions, HostScheduler> scheduler) {
        super(caller, scheduler);
        this.largeBytes = largeBytes;
        this.topology = topology;
        this.rack = topology.rackOf(host);
    }

    @Override
    public void release(Fetch fetch) {
        watch(fetch, nowNanos);
        super.release(fetch);
    }

    @Override
    public void started(Fetch fetch, long eventNanos) {
        watch(fetch, eventNanos);
        super.started(fetch, eventNanos);
    }

    @Override
    public void progressed(Fetch fetch, long bytes, long eventNanos) {
        flows.progressed(fetch, bytes);
        super.progressed(fetch, bytes, eventNanos);
    }

    @Override
    public void heldBack(Fetch fetch, boolean held, long eventNanos) {
        if (held) {
            heldBack.add(fetch);
        } else {
            heldBack.remove(fetch);
        }
        super.heldBack(fetch, held, eventNanos);
    }

    @Override
    public void ended(Fetch fetch, boolean complete, long eventNanos) {
        heldBack.remove(fetch);
        flows.ended(fetch, complete, eventNanos);
        super.ended(fetch, complete, eventNanos);
    }

    @Override
    public long advance(long eventNanos) {
        nowNanos = eventNanos;
        if (Math.abs(nowNanos - lookedNanos) >= SlowFlows.WINDOW_NANOS) {
            lookedNanos = nowNanos;
            flows.look(nowNanos);
        }
        long dueNanos = super.advance(nowNanos);
        return flows.isEmpty() ? dueNanos : Math.min(dueNanos, SlowFlows.WINDOW_NANOS - (nowNanos - lookedNanos));
    }

    @Override
    public SchedulerCounts counts() {
        return CountSums.sum(super.counts(), CountSums.ofMoves(flows.moves()));
    }

    private void watch(Fetch fetch, long startNanos) {
        if (fetch.destination() != Fetch.UNKNOWN_HOST
                && topology.rackOf(fetch.destination()) != rack
                && fetch.block().sizeBytes() >= largeBytes) {
            flows.began(fetch, startNanos);
        }
    }
}
