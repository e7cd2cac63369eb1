package io.foreflow.agent.scheduler.order;

import io.foreflow.common.model.Steering;

/** What {@link Guide} has decided about one fetch, besides its rank. */
public final class Course {
    Steering.Basis basis = Steering.Basis.DEFAULT;
    int label = Steering.HASHED;
    int priority;
    boolean braked;

    /** What {@link Steerer} last told the caller. */
    Steering told = Steering.DEFAULT;

    /** Whether it travels by a controller's word. */
    public boolean isGuided() {
        return basis != Steering.Basis.DEFAULT;
    }

    public int priority() {
        return priority;
    }

    /** Its shuffle is getting too far ahead of its slowest disk, so it waits a while even at an idle one. */
    public boolean isBraked() {
        return braked;
    }
}
