package io.foreflow.controller.raft.logic;

import io.foreflow.controller.raft.NotLeaderException;
import io.foreflow.wire.replica.PeerMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * A leader's pings and its followers' pongs, which confirm leadership and detect failure. They are handled on whichever
 * thread brings them, so they wait for no entry and no disk. Nothing is sent or completed under the lock.
 */
final class Heartbeats {
    private static final int NOT_TAKING_PART = -1;
    /** A leader outwaits its followers, so that a hiccup which they forgive does not depose it. */
    private static final int LEADER_PATIENCE_TICKS = 3 * RaftTiming.TICKS_PER_TIMEOUT / 2;

    private record Confirmation(long ping, CompletableFuture<Void> done) {}

    private final ReplicaIncarnations incarnations;
    private final long[] lastPongs;
    private final Queue<Confirmation> unconfirmed = new ArrayDeque<>();
    private int term = NOT_TAKING_PART;
    private boolean leading;
    private long lastPing;
    private long confirmedPing;
    private int silentTicks;

    Heartbeats(ReplicaIncarnations incarnations) {
        this.incarnations = incarnations;
        lastPongs = new long[incarnations.count()];
    }

    /** Must be told of a term before any vote in it leaves this replica. */
    void enter(int newTerm, boolean asLeader) {
        List<Confirmation> refused;
        int oldTerm;
        synchronized (this) {
            if (newTerm == term && asLeader == leading) {
                return;
            }
            oldTerm = term;
            term = newTerm;
            leading = asLeader;
            silentTicks = asLeader ? 0 : silentTicks;
            refused = List.copyOf(unconfirmed);
            unconfirmed.clear();
        }
        refused.forEach(confirmation -> confirmation.done().completeExceptionally(new NotLeaderException(oldTerm)));
    }

    void stop() {
        enter(NOT_TAKING_PART, false);
    }

    CompletableFuture<Void> confirm(long ledTerm) {
        Confirmation confirmation;
        synchronized (this) {
            if (!leading || ledTerm != term) {
                return CompletableFuture.failedFuture(new NotLeaderException(ledTerm));
            }
            confirmation = new Confirmation(++lastPing, new CompletableFuture<>());
            unconfirmed.add(confirmation);
        }
        incarnations
                .others()
                .forEach(peer -> incarnations.send(
                        peer, PeerMessage.newBuilder().setTerm((int) ledTerm).setPing(confirmation.ping())));
        onPong(incarnations.self(), (int) ledTerm, confirmation.ping());
        return confirmation.done();
    }

    void onPing(int leader, int itsTerm, long ping) {
        synchronized (this) {
            if (term == NOT_TAKING_PART || itsTerm < term) {
                return;
            }
            if (itsTerm == term) {
                silentTicks = 0;
            }
        }
        incarnations.send(leader, PeerMessage.newBuilder().setTerm(itsTerm).setPong(ping));
    }

    void onPong(int replica, int pingedTerm, long ping) {
        List<Confirmation> confirmed = new ArrayList<>();
        synchronized (this) {
            if (!leading || pingedTerm != term) {
                return;
            }
            lastPongs[replica] = Math.max(lastPongs[replica], ping);
            long[] sorted = lastPongs.clone();
            Arrays.sort(sorted);
            long byMajority = sorted[sorted.length - incarnations.majority()];
            if (byMajority > confirmedPing) {
                confirmedPing = byMajority;
                silentTicks = 0;
            }
            while (!unconfirmed.isEmpty() && unconfirmed.element().ping() <= confirmedPing) {
                confirmed.add(unconfirmed.remove());
            }
        }
        confirmed.forEach(confirmation -> confirmation.done().complete(null));
    }

    synchronized void leaderWasHeard() {
        silentTicks = 0;
    }

    synchronized boolean isLeaderSilent() {
        return silentTicks >= RaftTiming.TICKS_PER_TIMEOUT;
    }

    /** Counts a tick, and returns whether a follower has lost its leader, or a leader its quorum. */
    synchronized boolean tickFindsSilence() {
        silentTicks = Math.min(silentTicks + 1, LEADER_PATIENCE_TICKS);
        return silentTicks >= (leading ? LEADER_PATIENCE_TICKS : RaftTiming.TICKS_PER_TIMEOUT);
    }
}
