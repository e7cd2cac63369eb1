package io.foreflow.controller.server;

import io.foreflow.common.plan.Guidance;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.LongStream;

/** What an agent holds from the controller. */
class RecordedGuidance implements Guidance {
    final Set<Long> assigned = new ConcurrentSkipListSet<>();
    volatile boolean leased;
    int lapses;

    @Override
    public void resumed(long nowNanos) {
        leased = true;
    }

    @Override
    public void advised(Advice advice, long nowNanos) {}

    @Override
    public void assigned(Assignments assignments, long nowNanos) {
        long first = assignments.getFirstSequence();
        LongStream.range(first, first + assignments.getLabelCount()).forEach(assigned::add);
    }

    @Override
    public void lapsed(long nowNanos) {
        leased = false;
        lapses++;
        assigned.clear();
    }
}
