package io.foreflow.controller.core;

import io.foreflow.common.plan.Guidance;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.Reducer;
import io.foreflow.wire.StandingPlan;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** What an agent holds from the controller. */
public class RecordedGuidance implements Guidance {
    public final Set<Reducer> reducers = ConcurrentHashMap.newKeySet();
    public final Lapses lapseTimes = new Lapses();
    public volatile boolean leased;
    volatile boolean hasPlan;
    volatile StandingPlan plan = StandingPlan.getDefaultInstance();
    public int sessions;
    int lapses;

    /** Whether its transfers have paths and pacing. */
    public boolean isPlacing() {
        return leased && hasPlan;
    }

    @Override
    public void resumed(long nowNanos) {
        lapseTimes.resumed(nowNanos);
        sessions++;
        hasPlan = false;
        leased = true;
    }

    @Override
    public void advised(Advice advice, long nowNanos) {
        if (advice.hasPlan()) {
            plan = advice.getPlan();
            hasPlan = true;
        }
        reducers.addAll(advice.getReducersList());
    }

    @Override
    public void assigned(Assignments assignments, long nowNanos) {}

    @Override
    public void lapsed(long nowNanos) {
        leased = false;
        lapses++;
        lapseTimes.lapsed(nowNanos);
    }

    @Override
    public void restored(long nowNanos) {
        lapseTimes.restored(nowNanos);
        leased = true;
    }
}
