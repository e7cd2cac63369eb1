package io.foreflow.controller.raft.logic;

import io.foreflow.wire.replica.Naming;
import io.foreflow.wire.replica.PeerMessage;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A cluster's random name. Replicas that know different names ignore each other. The loop changes it, and any thread may
 * read it and call {@link #admits}.
 *
 * <p>A leader of a nameless cluster proposes one, which is final once an entry that it wrote afterwards has committed.
 * Every message carries the latest proposal, and a later leader proposes the same name again, so two never become final.
 */
final class ClusterName {
    static final long NONE = 0;

    private final boolean hasLog;
    private final AtomicLongArray peersNames;
    private final Set<Integer> refused = ConcurrentHashMap.newKeySet();
    private volatile long name;
    private volatile Naming proposal;

    ClusterName(int replicaCount, long name, Naming proposal, boolean hasLog) {
        this.name = name;
        this.proposal = proposal;
        this.hasLog = hasLog;
        peersNames = new AtomicLongArray(replicaCount);
    }

    long value() {
        return name;
    }

    Naming proposal() {
        return proposal;
    }

    /** Notes a peer's cluster, and returns whether it may be this one. {@code isKin} says that their generations show it to be. */
    boolean admits(int peer, PeerMessage message, boolean isKin) {
        peersNames.set(peer, message.getCluster());
        if (differ(name, message.getCluster()) || (!isKin && isUnproven(message))) {
            refused.add(peer);
            return false;
        }
        refused.remove(peer);
        return true;
    }

    /** The peers that belong to another cluster than this replica, or than each other. */
    List<Integer> strangers() {
        return IntStream.range(0, peersNames.length())
                .filter(peer -> refused.contains(peer)
                        || (name == NONE && peersNames().anyMatch(other -> differ(other, peersNames.get(peer)))))
                .boxed()
                .toList();
    }

    void learn(Naming reported) {
        if (name == NONE && reported.getTerm() > proposal.getTerm()) {
            proposal = reported;
        }
    }

    /** For the leader of a term. {@code fresh} is used only if no name has been proposed. */
    void propose(int term, long fresh) {
        proposal = Naming.newBuilder()
                .setTerm(term)
                .setName(proposal.getName() == NONE ? fresh : proposal.getName())
                .build();
    }

    /** The first call with a name decides. */
    void settleOn(long chosen) {
        if (name == NONE && chosen != NONE) {
            name = chosen;
            proposal = Naming.getDefaultInstance();
        }
    }

    /**
     * A replica with a log and no name must not let another cluster's directory in. It believes a name that a majority
     * gives, or a peer that has been let in by the others.
     */
    private boolean isUnproven(PeerMessage message) {
        long offered = message.getCluster();
        return name == NONE
                && hasLog
                && offered != NONE
                && offered != proposal.getName()
                && message.getGeneration() == Generations.UNCLAIMED
                && peersNames().filter(each -> each == offered).count() <= peersNames.length() / 2;
    }

    private LongStream peersNames() {
        return IntStream.range(0, peersNames.length()).mapToLong(peersNames::get);
    }

    private static boolean differ(long one, long other) {
        return one != NONE && other != NONE && one != other;
    }
}
