package io.foreflow.lab.simulator.fetch;

import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.Steering;
import io.foreflow.lab.simulator.flow.Flow;
import org.jspecify.annotations.Nullable;

/** One attempt to fetch one block, from its request to its last byte. */
public final class BlockFetch extends Fetch implements Flow.Listener {
    static final int NO_SPINE = -1;

    private final Rack rack;
    private final Output output;
    private final Runnable onDelivery;
    private final Gate gate;
    final long sizeBytes;

    @Nullable
    Flow flow;

    Steering steering = Steering.DEFAULT;
    long flowKey;
    int spine = NO_SPINE;
    int pinnedSpine = NO_SPINE;
    /** On whose word the switches carry it now. */
    Steering.Basis carriedBasis = Steering.Basis.DEFAULT;

    long talliedBytes;
    boolean fromCache;
    boolean moving;
    long silentSinceNanos;

    /** What its gate has told the scheduler so far. */
    public long reportedBytes;

    public boolean reportedHeldBack;
    public boolean heldBackInDoubt;

    BlockFetch(Rack rack, Gate gate, Output output, int reducer, long sizeBytes, Runnable onDelivery) {
        super(new Block(output, reducer, reducer + 1), output.job().reducerHost(reducer));
        this.rack = rack;
        this.gate = gate;
        this.output = output;
        this.onDelivery = onDelivery;
        this.sizeBytes = sizeBytes;
    }

    public Output output() {
        return output;
    }

    public long sizeBytes() {
        return sizeBytes;
    }

    /** Null before it starts and after it ends. */
    public @Nullable Flow flow() {
        return flow;
    }

    public long flowKey() {
        return flowKey;
    }

    public int spine() {
        return spine;
    }

    @Override
    public void finished() {
        rack.closed(this);
        gate.ended(this, true);
        rack.toHub().execute(onDelivery);
    }

    void arrive() {
        rack.arrived(this);
        gate.requested(this);
    }

    void abort() {
        if (flow != null) {
            flow.abort();
        }
        rack.closed(this);
        gate.ended(this, false);
    }

    @Override
    public void heldBackChanged() {
        gate.heldBackChanged(this);
    }

    @Override
    public void movingChanged(boolean nowMoving) {
        rack.noteSilence(this);
        moving = nowMoving;
    }

    /** The same in every run, so that the order of a hash table cannot change a result. */
    @Override
    public int hashCode() {
        return 31 * output.hashCode() + block().firstPartition();
    }

    @Override
    public boolean equals(Object other) {
        return this == other;
    }
}
