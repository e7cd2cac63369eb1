package io.foreflow.controller.raft.logic;

import io.foreflow.common.BadInputException;
import io.foreflow.wire.replica.Ballot;
import io.foreflow.wire.replica.Member;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Which cluster a directory belongs to, and as which of how many replicas. A replica that went by its settings alone
 * could count a quorum among the wrong peers, and lead beside the real leader. Owned by the loop, except where noted.
 *
 * <p>Replica 0 names the cluster, once every peer has answered and none knows a name. The others learn it from any
 * message. Replicas that know different names ignore each other.
 */
final class Membership {
    private static final long UNNAMED = 0;

    private final int self;
    private final int replicaCount;
    private final long proposedName;
    private final AtomicLongArray peersNames;
    private volatile long cluster;

    /** Throws {@link BadInputException} if the directory belongs to another list of replicas. */
    Membership(int self, int replicaCount, StoredState stored, RandomGenerator random) {
        this.self = self;
        this.replicaCount = replicaCount;
        proposedName = random.nextLong(1, Long.MAX_VALUE);
        peersNames = new AtomicLongArray(replicaCount);
        Member was = stored.ballot().map(Ballot::getMember).orElse(Member.getDefaultInstance());
        Optional<String> misfit = misfit(was, stored.showsPeers());
        if (misfit.isPresent() && !stored.acceptsLoss()) {
            throw new BadInputException("replica.directory belongs to " + misfit.get()
                    + ", and the settings make it replica "
                    + self + " of " + replicaCount + ". Put 'id' and 'peers' back. If most replicas are gone for good,"
                    + " see 'foreflow replica recover'");
        }
        // With other members it is another cluster, which the old one's replicas must not take for theirs.
        cluster = misfit.isPresent() ? proposedName : was.getCluster();
    }

    /** Safe from any thread. */
    long cluster() {
        return cluster;
    }

    Member member() {
        return Member.newBuilder()
                .setCluster(cluster)
                .setReplica(self)
                .setReplicaCount(replicaCount)
                .build();
    }

    /** Notes a peer's cluster, and returns whether it may be this one. Safe from any thread. */
    boolean admits(int peer, long itsCluster) {
        peersNames.set(peer, itsCluster);
        return !differ(cluster, itsCluster);
    }

    /** The peers that belong to another cluster than this replica, or than each other. */
    List<Integer> strangers() {
        return IntStream.range(0, replicaCount)
                .filter(peer -> (cluster == UNNAMED ? peersNames() : LongStream.of(cluster))
                        .anyMatch(name -> differ(name, peersNames.get(peer))))
                .boxed()
                .toList();
    }

    /** Returns whether the cluster's name has just become known, and so must be stored. */
    boolean learnName(boolean allHaveAnswered) {
        if (cluster != UNNAMED || !strangers().isEmpty()) {
            return false;
        }
        cluster = peersNames()
                .filter(name -> name != UNNAMED)
                .findAny()
                .orElse(self == 0 && allHaveAnswered ? proposedName : UNNAMED);
        return cluster != UNNAMED;
    }

    private LongStream peersNames() {
        return IntStream.range(0, replicaCount).mapToLong(peersNames::get);
    }

    private Optional<String> misfit(Member was, boolean showsPeers) {
        if (was.getReplicaCount() == 0) {
            return Optional.of("a cluster of several replicas").filter(unused -> showsPeers && replicaCount == 1);
        }
        // Any quorum of five includes one of the three, and that one joins only when all five have answered it as five.
        boolean grows = was.getReplicaCount() == 3 && replicaCount == 5;
        return was.getReplica() == self && (was.getReplicaCount() == replicaCount || grows)
                ? Optional.empty()
                : Optional.of("replica " + was.getReplica() + " of " + was.getReplicaCount());
    }

    private static boolean differ(long one, long other) {
        return one != UNNAMED && other != UNNAMED && one != other;
    }
}
