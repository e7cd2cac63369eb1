package io.foreflow.lab.baselines;

import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.scheduler.SchedulerCounts;
import io.foreflow.common.model.Topology;
import it.unimi.dsi.fastutil.objects.Reference2ObjectLinkedOpenHashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * What a host can do about a bad path with no controller: give a fetch a new hash when the network has held it far below
 * the rate that the host's other cross-rack fetches get.
 */
final class Rehasher extends SchedulerWrapper {
    private static final long WINDOW_NANOS = 250_000_000;
    private static final double SLOW_SHARE = 0.5;
    private static final double SMOOTHING = 0.05;

    /** What a running cross-rack fetch has sent since it was last looked at. */
    private static final class Window {
        long startNanos;
        long bytes;
        boolean heldBack;
    }

    private final long largeBytes;
    private final Topology topology;
    private final int rack;
    private final Map<Fetch, Window> running = new Reference2ObjectLinkedOpenHashMap<>();
    private double usualBytesPerSecond;
    private long nowNanos;
    private long lookedNanos;
    private long moves;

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
        Window window = running.get(fetch);
        if (window != null) {
            window.bytes += bytes;
        }
        super.progressed(fetch, bytes, eventNanos);
    }

    @Override
    public void heldBack(Fetch fetch, boolean held, long eventNanos) {
        Window window = running.get(fetch);
        if (window != null) {
            window.heldBack = held;
        }
        super.heldBack(fetch, held, eventNanos);
    }

    @Override
    public void ended(Fetch fetch, boolean complete, long eventNanos) {
        Window window = running.remove(fetch);
        if (window != null && complete) {
            measure(window, eventNanos);
        }
        super.ended(fetch, complete, eventNanos);
    }

    @Override
    public long advance(long eventNanos) {
        nowNanos = eventNanos;
        if (Math.abs(nowNanos - lookedNanos) >= WINDOW_NANOS) {
            lookedNanos = nowNanos;
            running.forEach((fetch, window) -> {
                if (isSlow(window)) {
                    moves++;
                    rehash(fetch);
                }
            });
        }
        long dueNanos = super.advance(nowNanos);
        return running.isEmpty() ? dueNanos : Math.min(dueNanos, WINDOW_NANOS - (nowNanos - lookedNanos));
    }

    @Override
    public SchedulerCounts counts() {
        return super.counts().plus(SchedulerCounts.ofMoves(moves));
    }

    private void watch(Fetch fetch, long startNanos) {
        if (fetch.destination() != Fetch.UNKNOWN_HOST
                && topology.rackOf(fetch.destination()) != rack
                && fetch.block().sizeBytes() >= largeBytes) {
            running.computeIfAbsent(fetch, key -> new Window()).startNanos = startNanos;
        }
    }

    private boolean isSlow(Window window) {
        // With no bytes at all, its progress may only be late in coming.
        long neededNanos = window.bytes == 0 ? 4 * WINDOW_NANOS : WINDOW_NANOS;
        return nowNanos - window.startNanos >= neededNanos
                && measure(window, nowNanos) < SLOW_SHARE * usualBytesPerSecond
                && window.heldBack;
    }

    private double measure(Window window, long endNanos) {
        long nanos = Math.max(1, endNanos - window.startNanos);
        double rate = (double) window.bytes * 1e9 / (double) nanos;
        usualBytesPerSecond += SMOOTHING * Math.min(1, (double) nanos / WINDOW_NANOS) * (rate - usualBytesPerSecond);
        window.startNanos = endNanos;
        window.bytes = 0;
        return rate;
    }
}
