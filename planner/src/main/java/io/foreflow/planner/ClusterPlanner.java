package io.foreflow.planner;

import io.foreflow.core.model.NodeId;
import io.foreflow.core.model.Topology;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.Counters;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Transfers;

/** The planner. For now it leaves everything on hashed routing. */
public final class ClusterPlanner implements Planner {
    public ClusterPlanner(PlannerSettings settings, Topology topology) {}

    @Override
    public void joined(NodeId node, long nowNanos) {}

    @Override
    public void left(NodeId node, long nowNanos) {}

    @Override
    public void observed(int host, Observation observation, long nowNanos) {}

    @Override
    public Assignments place(int host, Transfers transfers, long nowNanos) {
        Assignments.Builder rows = Assignments.newBuilder().setFirstSequence(transfers.getFirstSequence());
        for (int i = 0; i < transfers.getSizeBytesCount(); i++) {
            rows.addLabel(0).addPriority(0).addRank(0).addRateCapBytesPerSecond(0);
        }
        return rows.build();
    }

    @Override
    public void ended(int host, Endings endings, long nowNanos) {}

    @Override
    public void counted(NodeId fabricSwitch, Counters counters, long nowNanos) {}

    @Override
    public void advance(long nowNanos, Output output) {}
}
