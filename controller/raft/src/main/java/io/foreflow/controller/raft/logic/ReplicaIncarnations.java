package io.foreflow.controller.raft.logic;

import io.foreflow.wire.replica.Answer;
import io.foreflow.wire.replica.PeerMessage;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Which process speaks for each replica number. Its holder is whoever answers a fresh probe sent to that number's
 * address, unless {@link Generations} knows it to be superseded. Nobody else is heard: not a dead process whose messages
 * are late, and not a machine that was replaced and still runs. Owned by the loop, except where noted.
 */
final class ReplicaIncarnations {
    private final int self;
    private final long incarnation;
    private final Peers peers;
    private final Membership membership;
    private final Tallies tallies;
    private final AtomicLongArray holders;
    private final long[] oldestFreshNonce;
    private final boolean[] inDoubt;
    private final boolean[] provisional;
    private long nextNonce;
    private long settledFromNonce;

    ReplicaIncarnations(int self, int count, Membership membership, Peers peers, RandomGenerator random) {
        this.membership = membership;
        this.self = self;
        this.peers = peers;
        incarnation = random.nextLong(1, Long.MAX_VALUE);
        // An answer to an earlier incarnation's probe must not pass for fresh.
        nextNonce = random.nextLong(Long.MAX_VALUE / 2);
        tallies = new Tallies(count, incarnation);
        holders = new AtomicLongArray(count);
        inDoubt = new boolean[count];
        provisional = new boolean[count];
        oldestFreshNonce = new long[count];
        Arrays.fill(oldestFreshNonce, nextNonce);
    }

    int self() {
        return self;
    }

    int count() {
        return holders.length();
    }

    int majority() {
        return count() / 2 + 1;
    }

    IntStream others() {
        return IntStream.range(0, count()).filter(replica -> replica != self);
    }

    long incarnation() {
        return incarnation;
    }

    /** Safe from any thread. */
    Tallies tallies() {
        return tallies;
    }

    /** Safe from any thread. */
    void send(int replica, PeerMessage.Builder message) {
        peers.send(
                replica,
                membership
                        .stamp(tallies.stamp(replica, message))
                        .setIncarnation(incarnation)
                        .build());
    }

    /** Safe from any thread. */
    void sendToAll(PeerMessage.Builder message) {
        others().forEach(peer -> send(peer, message.clone()));
    }

    /** Zero if unknown. Safe from any thread. */
    long holder(int replica) {
        return holders.get(replica);
    }

    /** Someone else has spoken for the replica, so it needs a probe. */
    void doubt(int replica) {
        inDoubt[replica] = true;
        peers.checkName(replica);
    }

    /** The replica has another address, so only a new probe can say who holds it. */
    void forget(int replica) {
        holders.set(replica, 0);
        oldestFreshNonce[replica] = nextNonce;
        doubt(replica);
        unsettle();
    }

    /** Voids the answers to all probes so far. */
    void unsettle() {
        settledFromNonce = nextNonce;
    }

    boolean isInDoubt(int replica) {
        return inDoubt[replica];
    }

    long newNonce() {
        return nextNonce++;
    }

    /** The first probe sent since a replica was last seen to restart, or a provisional holder to become the only one. */
    long settledFromNonce() {
        return settledFromNonce;
    }

    /** Takes whoever answered for the holder, and returns true, unless the probe may have reached an earlier holder. */
    boolean answered(int replica, long answerer, Answer answer) {
        long nonce = answer.getNonce();
        if (nonce < oldestFreshNonce[replica] || nonce >= nextNonce) {
            return false;
        }
        if (holders.getAndSet(replica, answerer) != answerer) {
            oldestFreshNonce[replica] = nextNonce;
            settledFromNonce = nextNonce;
        }
        if (provisional[replica] && !answer.getProvisional()) {
            settledFromNonce = nextNonce;
        }
        provisional[replica] = answer.getProvisional();
        inDoubt[replica] = false;
        return true;
    }
}
