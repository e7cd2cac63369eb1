package io.foreflow.controller.raft.logic;

import io.foreflow.controller.raft.NotLeaderException;
import io.foreflow.controller.raft.ReplicatedLog;
import io.foreflow.wire.replica.PeerMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * A leader's pings and its followers' pongs, which confirm leadership and detect failure. They are handled on whichever
 * thread brings them, so they wait for no entry and no disk. Nothing is sent or completed under the lock.
 *
 * <p>Every lease rests on a majority's pongs, and any two majorities share a replica. So a new leader learns from its own
 * majority how old its predecessors' leases must be by now.
 */
final class Heartbeats {
    private static final int NOT_TAKING_PART = -1;
    /** A leader outwaits its followers, so that a hiccup which they forgive does not depose it. */
    private static final int LEADER_PATIENCE_TICKS = 3 * RaftTiming.TICKS_PER_TIMEOUT / 2;

    private record Confirmation(long ping, CompletableFuture<Void> done) {}

    private final ReplicaIncarnations incarnations;
    private final LongSupplier clockNanos;
    private final long[] lastPongs;

    /** A leader's: since when, by its own clock, each replica has confirmed no earlier one. Its election stands in until it knows. */
    private final long[] quietSinceNanos;

    private final Queue<Confirmation> unconfirmed = new ArrayDeque<>();
    private int term = NOT_TAKING_PART;
    private boolean leading;
    private long lastPing;
    private long confirmedPing;
    private int silentTicks;

    // When this replica last confirmed a leader, itself included, and when it last did before its present term.
    private long confirmedNanos;
    private long confirmedEarlierNanos;

    Heartbeats(ReplicaIncarnations incarnations, LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        quietSinceNanos = new long[incarnations.count()];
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
            long nowNanos = clockNanos.getAsLong();
            // Whoever held this place before may have confirmed a leader until now.
            confirmedNanos = term == NOT_TAKING_PART ? nowNanos : confirmedNanos;
            confirmedEarlierNanos = confirmedNanos;
            Arrays.fill(quietSinceNanos, nowNanos);
            quietSinceNanos[incarnations.self()] = confirmedNanos;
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
            confirmedNanos = clockNanos.getAsLong();
        }
        incarnations.sendToAll(PeerMessage.newBuilder().setTerm((int) ledTerm).setPing(confirmation.ping()));
        onPong(incarnations.self(), (int) ledTerm, confirmation.ping(), 0);
        return confirmation.done();
    }

    void onPing(int leader, int itsTerm, long ping) {
        long quietNanos = 0;
        synchronized (this) {
            if (term == NOT_TAKING_PART || itsTerm < term) {
                return;
            }
            confirmedNanos = clockNanos.getAsLong();
            if (itsTerm == term) {
                silentTicks = 0;
                quietNanos = confirmedNanos - confirmedEarlierNanos;
            }
        }
        incarnations.send(
                leader, PeerMessage.newBuilder().setTerm(itsTerm).setPong(ping).setQuietNanos(quietNanos));
    }

    void onPong(int replica, int pingedTerm, long ping, long quietNanos) {
        List<Confirmation> confirmed = new ArrayList<>();
        synchronized (this) {
            if (!leading || pingedTerm != term) {
                return;
            }
            quietSinceNanos[replica] += Math.min(0, clockNanos.getAsLong() - quietNanos - quietSinceNanos[replica]);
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

    /** See {@link ReplicatedLog#quietNanos}. */
    synchronized long quietNanos(long ledTerm) {
        long nowNanos = clockNanos.getAsLong();
        long[] sorted = Arrays.stream(quietSinceNanos)
                .map(since -> nowNanos - since)
                .sorted()
                .toArray();
        return leading && ledTerm == term ? sorted[sorted.length - incarnations.majority()] : 0;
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
