package io.foreflow.controller.raft.logic;

import io.foreflow.wire.replica.PeerMessage;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Puts the processes that have held each place in order. A process claims a generation beyond all earlier ones before it
 * takes part, and every message carries the latest that its sender knows of each place. So whoever hears of a successor,
 * from anyone, never listens to its predecessor again. The loop changes it, and any thread may read it.
 */
final class Generations {
    static final long UNCLAIMED = 0;

    /** Below the seconds of the clock, so that two claims are all but never equal. */
    private static final int RANDOM_BITS = 20;

    private static final int CLOCK_SHIFT = 24;

    private final int self;
    private final List<Long> stored;
    private volatile List<Long> latest;
    private volatile long own = UNCLAIMED;

    Generations(int self, int replicaCount, List<Long> stored) {
        this.self = self;
        latest = Collections.nCopies(replicaCount, UNCLAIMED);
        learn(stored);
        this.stored = latest;
    }

    List<Long> latest() {
        return latest;
    }

    long own() {
        return own;
    }

    boolean isSuperseded(int replica, long generation) {
        return generation != UNCLAIMED && generation < latest.get(replica);
    }

    /** Whether the sender has heard of this process's claim. */
    boolean isOwnKnownTo(PeerMessage message) {
        return own != UNCLAIMED && message.getGenerations(self) == own;
    }

    /** Whether the sender knows of a claim that this replica's directory has too. No other cluster's replica does. */
    boolean showKinWith(PeerMessage message) {
        return stored.stream()
                .anyMatch(claim ->
                        claim != UNCLAIMED && message.getGenerationsList().contains(claim));
    }

    /** Whether the sender may still listen to a process that this replica knows to be superseded. */
    boolean areNewsTo(PeerMessage message) {
        return IntStream.range(0, message.getGenerationsCount())
                .anyMatch(replica -> message.getGenerations(replica) < latest.get(replica));
    }

    /** The clock keeps claims in order even when every directory has gone back. Nothing else depends on it. */
    void claim(InstantSource clock, RandomGenerator random) {
        long floor = Math.max(latest.get(self), clock.instant().getEpochSecond() << CLOCK_SHIFT);
        long claimed = floor + 1 + random.nextInt(1 << RANDOM_BITS);
        learn(self, claimed);
        own = claimed;
    }

    void withdrawClaim() {
        own = UNCLAIMED;
    }

    void learn(List<Long> reported) {
        for (int replica = 0; replica < Math.min(reported.size(), latest.size()); replica++) {
            learn(replica, reported.get(replica));
        }
    }

    void learn(int replica, long generation) {
        if (generation > latest.get(replica)) {
            List<Long> next = new ArrayList<>(latest);
            next.set(replica, generation);
            latest = List.copyOf(next);
        }
    }

    /** Drops all that was learnt since the start. */
    void reset() {
        own = UNCLAIMED;
        latest = stored;
    }
}
