package io.foreflow.agent.scheduler.order;

import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.agent.scheduler.disk.DiskProfile;
import io.foreflow.agent.scheduler.fetch.Read;
import io.foreflow.agent.scheduler.inventory.LocalShuffle;
import io.foreflow.agent.scheduler.predict.Announcements;
import io.foreflow.common.model.Steering;
import io.foreflow.common.model.Steering.Basis;
import io.foreflow.common.model.Topology;
import io.foreflow.common.plan.Labels;
import io.foreflow.common.plan.StandingPlans;
import io.foreflow.wire.StandingPlan;
import org.jspecify.annotations.Nullable;

/** Gives each read its rank, class and path: by the leader's plan while the lease lasts, and else by this host's own view. */
public final class Guide {
    /** For a shuffle that the plan does not name yet. It is new, and most shuffles are small. */
    private static final int NEWCOMER_CLASS = 1;

    /** Weights spread flows well enough if it takes more than this many of them to fill an uplink. */
    private static final int FAST_FLOWS_MAX = 3;
    /** A shorter transfer would be nearly over when the controller's answer came. */
    private static final double LONG_SECONDS = 0.05;

    private final Announcements announcements;
    private Topology topology;
    private final int rack;
    private final boolean followsAssignments;
    private final int host;
    /** The session's latest. */
    private @Nullable StandingPlan kept;

    private boolean isSuspended;

    /** Counts the calls of {@link #rankAgain}. */
    private int term;

    public Guide(Announcements announcements, Topology topology, int host, boolean followsAssignments) {
        this.followsAssignments = followsAssignments;
        this.announcements = announcements;
        this.topology = topology;
        this.rack = topology.rackOf(host);
        this.host = host;
    }

    /** Null for a session that has had no plan yet. */
    public void follow(@Nullable StandingPlan next) {
        kept = next;
        if (next != null) {
            announcements.levelled.follow(next);
        }
    }

    public void setSuspended(boolean suspended) {
        isSuspended = suspended;
    }

    private @Nullable StandingPlan planInForce() {
        return isSuspended ? null : kept;
    }

    boolean isAlone() {
        return planInForce() == null;
    }

    /** As the operator's rules place a shuffle. With no plan all are equal. */
    public long tierOf(LocalShuffle shuffle) {
        return isAlone() ? 0 : rankOf(shuffle) >>> StandingPlans.TIER_SHIFT;
    }

    public long rankOf(LocalShuffle shuffle) {
        return rankOf(shuffle, -1);
    }

    /** What a fetch of this reducer's would have. */
    public long rankOf(LocalShuffle shuffle, int firstPartition) {
        StandingPlan plan = planInForce();
        if (plan == null) {
            return ownRankOf(shuffle);
        }
        long row = StandingPlans.rowOf(plan, shuffle.id.key(), firstPartition);
        return row == StandingPlans.ABSENT ? 0 : StandingPlans.rankOf(row);
    }

    /** With no plan, lets each shuffle's rank catch up with what is left of it. */
    void rankAgain() {
        term++;
    }

    /** What is left of it, as of this term's start. If it fell with each block, a shuffle's latest fetch would go first. */
    private long ownRankOf(LocalShuffle shuffle) {
        if (shuffle.rankedTerm != term || shuffle.ownRank < shuffle.remainingBytes) {
            shuffle.rankedTerm = term;
            shuffle.ownRank = shuffle.remainingBytes;
        }
        return shuffle.ownRank;
    }

    public void topologyChanged(Topology next) {
        topology = next;
    }

    private boolean crossesRacks(Read read) {
        int destination = read.fetch.destination();
        return destination != Fetch.UNKNOWN_HOST && topology.rackOf(destination) != rack;
    }

    public void apply(Read read) {
        StandingPlan plan = planInForce();
        read.course.basis = Basis.DEFAULT;
        read.course.label = Steering.HASHED;
        if (plan == null) {
            order(read, ownRankOf(read.output.shuffle), 0, false);
            return;
        }
        if (read.large) {
            read.course.basis =
                    followsAssignments && read.sequence != Read.UNANNOUNCED ? Basis.ASSIGNMENT : Basis.STANDING_PLAN;
            read.course.label = labelOf(read, plan);
        }
        long row = StandingPlans.rowOf(plan, read.output.shuffle.id.key(), read.firstPartition);
        if (row == StandingPlans.ABSENT) {
            order(read, 0, NEWCOMER_CLASS, false);
        } else {
            order(read, StandingPlans.rankOf(row), StandingPlans.priorityOf(row), StandingPlans.isBraked(row));
        }
    }

    private static void order(Read read, long rank, int priority, boolean braked) {
        read.rank = rank;
        read.course.priority = priority;
        read.course.braked = braked && read.large;
    }

    /** Tells the controller that a read has started, if it is fast and long enough to be worth a second choice of path. */
    public void started(Read read, DiskProfile disk) {
        long uplink = topology.uplink().bytesPerSecond();
        double fastest = (double) Math.min(uplink, topology.nic().bytesPerSecond());
        if (disk.seeks() && disk.bytesPerSecond() > 0) {
            fastest = Math.min(fastest, disk.bytesPerSecond());
        }
        if (followsAssignments
                && kept != null
                && read.sequence != Read.UNANNOUNCED
                && crossesRacks(read)
                && fastest * FAST_FLOWS_MAX >= (double) uplink
                && (double) read.sizeBytes >= LONG_SECONDS * fastest) {
            announcements.start(read.sequence);
        }
    }

    private int labelOf(Read read, StandingPlan plan) {
        if (!crossesRacks(read)) {
            return Steering.HASHED;
        }
        int chosen = announcements.chosenLabel(read.sequence);
        long name = read.sequence == Read.UNANNOUNCED ? ~read.serial() : read.sequence;
        return chosen != Announcements.UNCHOSEN
                ? chosen
                : announcements.levelled.labelOr(
                        read.sequence, Labels.of(plan, rack, topology.rackOf(read.fetch.destination()), host, name));
    }
}
