package io.foreflow.controller.raft.logic;

import io.foreflow.wire.replica.PeerMessage;
import io.foreflow.wire.replica.Position;
import io.foreflow.wire.replica.VoteRequest;
import io.microraft.RaftRole;
import io.microraft.impl.state.RaftState;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica stands, so that an election ends however long its votes take. Owned by the loop.
 *
 * <p>Standing again throws away the votes that are on their way, and no timer knows how long others' disks take. So a
 * candidate whose timer runs out only holds a trial for the next term. A replica answers in order, after its syncs, so
 * when a majority has granted that trial, their votes have come and were not enough.
 */
final class Elections {
    /** A candidate's trial. A follower's is MicroRaft's own. */
    private record Trial(int candidacy, Set<Integer> granted, Runnable standAgain) {}

    private final ReplicaIncarnations incarnations;
    private final VoteFloor floor;
    private final WriteBehind store;
    private final long tickNanos;
    private final RaftState state;
    private @Nullable Trial trial;
    private int ticksUntilMayStand;

    /** Whom it voted for last, and for how much longer it helps nobody else to stand. */
    private int backed;

    private int ticksOfBacking;

    Elections(ReplicaLogic.Parts parts, RaftState state) {
        incarnations = parts.incarnations();
        floor = parts.floor();
        store = parts.store();
        tickNanos = parts.timing().tickNanos();
        this.state = state;
    }

    void tick() {
        ticksUntilMayStand = Math.max(0, ticksUntilMayStand - 1);
        // Its vote has not left until the disk has it. Once it knows of a leader, that election is over.
        if (state.leader() != null) {
            ticksOfBacking = 0;
        } else if (ticksOfBacking > 0 && !store.isSyncing()) {
            ticksOfBacking--;
        }
    }

    void standAfter(int ticks) {
        ticksUntilMayStand = ticks;
    }

    boolean mayStand() {
        return ticksUntilMayStand == 0 && ticksOfBacking == 0;
    }

    boolean isCandidateIn(int term) {
        return state.role() == RaftRole.CANDIDATE && state.term() == term;
    }

    /** Only for a candidate. It takes the place of any earlier trial. */
    void holdTrial(Runnable standAgain) {
        trial = new Trial(state.term(), new HashSet<>(Set.of(incarnations.self())), standAgain);
        incarnations.others().forEach(this::askForTrial);
    }

    /** A peer that is behind cannot win. It may have refused this replica's trial because it had yet to miss the leader. */
    void askedBy(int peer, VoteRequest request) {
        if (request.getTrial() && isHoldingTrial() && !Positions.reaches(request.getLast(), last())) {
            askForTrial(peer);
        }
    }

    private void askForTrial(int peer) {
        send(
                peer,
                PeerMessage.newBuilder()
                        .setTerm(state.term() + 1)
                        .setVoteRequest(VoteRequest.newBuilder().setTrial(true).setLast(last())));
    }

    /** For the term after this one. */
    void trialWasGranted(int by) {
        Trial held = trial;
        if (held != null && isCandidateIn(held.candidacy())) {
            held.granted().add(by);
            if (held.granted().size() >= incarnations.majority()) {
                held.standAgain().run();
            }
        }
    }

    /** Sends a vote or a request for one, unless it would only disturb an election. Both are promises about the disk. */
    void send(int to, PeerMessage.Builder message) {
        if (message.hasVoteRequest()) {
            boolean tooSoon = message.getVoteRequest().getTrial() && !mayStand();
            if (tooSoon || !floor.admits(last())) {
                return;
            }
        } else if (message.getVote().getGranted() && !message.getVote().getTrial()) {
            // MicroRaft would stand against the candidate at its next heartbeat.
            backed = to;
            ticksOfBacking = RaftTiming.TICKS_PER_TIMEOUT;
        } else if (message.getVote().getGranted() && ticksOfBacking > 0 && to != backed) {
            // This answer would leave with the vote, and unseat the candidate just as it wins.
            return;
        } else if (message.getVote().getGranted() && (to < incarnations.self() || !isHoldingTrial())) {
            giveWay();
        }
        store.afterSync(() -> incarnations.send(to, message));
    }

    private boolean isHoldingTrial() {
        return mayStand() && (state.preCandidateState() != null || (trial != null && isCandidateIn(trial.candidacy())));
    }

    /**
     * Replicas time out together. If two trials pass, the vote splits, so one gives way. The other is silent until its
     * disk has the new term, and this replica allows for that as far as it would be no quicker itself.
     */
    private void giveWay() {
        trial = null;
        if (state.preCandidateState() != null) {
            state.toFollower(state.term());
        }
        ticksUntilMayStand = Math.max(ticksUntilMayStand, (int) (2 * store.recentSyncNanos() / tickNanos));
    }

    private Position last() {
        return Raft.lastOf(state.log());
    }
}
