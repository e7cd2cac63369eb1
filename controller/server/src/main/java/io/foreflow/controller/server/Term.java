package io.foreflow.controller.server;

import io.foreflow.controller.planner.Planner;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** All that a replica's threads share while this replica leads one term. It is dropped with the term. */
final class Term {
    final long number;
    final int replicaCount;
    final Admission admission;

    /** From the shards and the ledger to the leader loop. {@link #admission} bounds it. */
    final Queue<PeerEvent> inbox = new ConcurrentLinkedQueue<>();

    /** From the leader loop to the ledger's thread: sessions whose join is committed, and whose lease may begin. */
    final Queue<Session> awaitingBook = new ConcurrentLinkedQueue<>();
    /** The planning thread owns it, and replaces it if it fails. Shards call only {@link Planner#choose}. */
    volatile Planner planner;

    /** When renewals were last slow, or a shard last had live transfers waiting to be assigned again. */
    volatile long strainedNanos;

    private final AtomicLong sequence;
    private final AtomicLong rounds = new AtomicLong();

    /** @param sequence goes on from an earlier {@code Term} of the same number, as when the topology has changed */
    Term(long number, int replicaCount, Admission admission, Planner planner, AtomicLong sequence) {
        this.sequence = sequence;
        this.replicaCount = replicaCount;
        this.planner = planner;
        this.number = number;
        this.admission = admission;
    }

    AtomicLong sequence() {
        return sequence;
    }

    /** Taken as a message is sent, so each receiver sees epochs rise, across its sessions and restarts too. */
    long nextSequence() {
        return sequence.incrementAndGet();
    }

    /** Call just before asking the quorum. */
    long startRound() {
        return rounds.incrementAndGet();
    }

    /** The first round whose quorum will be asked after this call. */
    long nextRound() {
        return rounds.get() + 1;
    }
}
