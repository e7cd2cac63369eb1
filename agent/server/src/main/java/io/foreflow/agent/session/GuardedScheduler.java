package io.foreflow.agent.session;

import io.foreflow.agent.scheduler.CacheCounts;
import io.foreflow.agent.scheduler.DiskStatus;
import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.scheduler.Load;
import io.foreflow.agent.scheduler.ReadOn;
import io.foreflow.agent.scheduler.SchedulerCounts;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.model.Topology;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a mistake in the scheduler cost only time. An exception leaves its state in doubt, so it is never called again,
 * and the agent passes every request straight on until it is replaced.
 */
public final class GuardedScheduler implements HostScheduler {
    private static final CacheCounts NOTHING_CACHED = new CacheCounts(0, 0, 0, 0);
    private static final Logger LOG = LoggerFactory.getLogger(GuardedScheduler.class);

    private final HostScheduler scheduler;
    private final Runnable failed;

    /** Only the event loop writes it. */
    private volatile boolean hasFailed;

    /** @param failed is run within the call that failed */
    GuardedScheduler(HostScheduler scheduler, Runnable failed) {
        this.scheduler = scheduler;
        this.failed = failed;
    }

    /** Safe from any thread. */
    boolean hasFailed() {
        return hasFailed;
    }

    /** Safe from any thread. */
    public Optional<String> problem() {
        return hasFailed
                ? Optional.of("fetches pass unscheduled. See the log, and restart the agent")
                : Optional.empty();
    }

    public void bindTo(MeterRegistry registry) {
        FunctionCounter.builder("foreflow_agent_scheduler_faults", this, guard -> guard.hasFailed ? 1 : 0)
                .description("Exceptions in the scheduler. After one, fetches pass unscheduled.")
                .register(registry);
    }

    @Override
    public void outputWritten(MapOutput output, long nowNanos) {
        tell(() -> scheduler.outputWritten(output, nowNanos));
    }

    @Override
    public void outputRemoved(MapOutput output, long nowNanos) {
        tell(() -> scheduler.outputRemoved(output, nowNanos));
    }

    @Override
    public void reducerSeen(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {
        tell(() -> scheduler.reducerSeen(shuffle, firstPartition, endPartition, nowNanos));
    }

    @Override
    public void reducerEnded(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {
        tell(() -> scheduler.reducerEnded(shuffle, firstPartition, endPartition, nowNanos));
    }

    @Override
    public void shuffleReadAgain(Shuffle shuffle, long nowNanos) {
        tell(() -> scheduler.shuffleReadAgain(shuffle, nowNanos));
    }

    @Override
    public void resumed(long nowNanos) {
        tell(() -> scheduler.resumed(nowNanos));
    }

    @Override
    public void advised(Advice advice, long nowNanos) {
        tell(() -> scheduler.advised(advice, nowNanos));
    }

    @Override
    public void assigned(Assignments assignments, long nowNanos) {
        tell(() -> scheduler.assigned(assignments, nowNanos));
    }

    @Override
    public void lapsed(long nowNanos) {
        tell(() -> scheduler.lapsed(nowNanos));
    }

    @Override
    public void restored(long nowNanos) {
        tell(() -> scheduler.restored(nowNanos));
    }

    @Override
    public void passed(Block block, long bytes, long nowNanos) {
        tell(() -> scheduler.passed(block, bytes, nowNanos));
    }

    @Override
    public void sentEarlier(List<Block> blocks, long nowNanos) {
        tell(() -> scheduler.sentEarlier(blocks, nowNanos));
    }

    @Override
    public void requested(Fetch fetch, long nowNanos) {
        tell(() -> scheduler.requested(fetch, nowNanos));
    }

    @Override
    public void started(Fetch fetch, long nowNanos) {
        tell(() -> scheduler.started(fetch, nowNanos));
    }

    @Override
    public void progressed(Fetch fetch, long bytes, long nowNanos) {
        tell(() -> scheduler.progressed(fetch, bytes, nowNanos));
    }

    @Override
    public void heldBack(Fetch fetch, boolean held, long nowNanos) {
        tell(() -> scheduler.heldBack(fetch, held, nowNanos));
    }

    @Override
    public void ended(Fetch fetch, boolean complete, long nowNanos) {
        tell(() -> scheduler.ended(fetch, complete, nowNanos));
    }

    @Override
    public void loadEnded(Load load, Load.Outcome outcome, long nowNanos) {
        tell(() -> scheduler.loadEnded(load, outcome, nowNanos));
    }

    @Override
    public void readOnEnded(ReadOn run, Load.Outcome outcome, long nowNanos) {
        tell(() -> scheduler.readOnEnded(run, outcome, nowNanos));
    }

    @Override
    public void topologyChanged(Topology topology) {
        tell(() -> scheduler.topologyChanged(topology));
    }

    @Override
    public boolean hasNothingToGain() {
        return ask(scheduler::hasNothingToGain, false);
    }

    @Override
    public boolean expectsTransfers(long nowNanos) {
        return ask(() -> scheduler.expectsTransfers(nowNanos), false);
    }

    @Override
    public boolean letPass(List<Block> blocks, int destination, long nowNanos) {
        return ask(() -> scheduler.letPass(blocks, destination, nowNanos), false);
    }

    @Override
    public long advance(long nowNanos) {
        return ask(() -> scheduler.advance(nowNanos), Long.MAX_VALUE);
    }

    @Override
    public long cachedBytes() {
        return ask(scheduler::cachedBytes, 0L);
    }

    @Override
    public CacheCounts cacheCounts() {
        return ask(scheduler::cacheCounts, NOTHING_CACHED);
    }

    @Override
    public SchedulerCounts counts() {
        return ask(scheduler::counts, SchedulerCounts.ZERO);
    }

    @Override
    public List<DiskStatus> disks() {
        return ask(scheduler::disks, List.of());
    }

    private void tell(Runnable event) {
        try {
            if (!hasFailed) {
                event.run();
            }
        } catch (RuntimeException e) {
            fail(e);
        }
    }

    private <T> T ask(Supplier<T> question, T otherwise) {
        try {
            return hasFailed ? otherwise : question.get();
        } catch (RuntimeException e) {
            fail(e);
            return otherwise;
        }
    }

    private void fail(RuntimeException cause) {
        hasFailed = true;
        LOG.error("{}, so fetches pass unscheduled until this agent is replaced", FAILURE, cause);
        failed.run();
    }
}
