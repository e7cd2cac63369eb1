package io.foreflow.controller.raft.logic;

import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.Address;
import io.foreflow.wire.replica.Ballot;
import io.foreflow.wire.replica.Member;
import io.foreflow.wire.replica.PeerMessage;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Which cluster a directory belongs to, as which of how many replicas, and who holds the other places. A replica that went
 * by its settings alone could count a quorum among the wrong peers, and lead beside the real leader. It is stored with
 * every ballot, and replicas pass it to each other. Owned by the loop, except where noted.
 */
public final class Membership {
    final ClusterName name;
    final Generations generations;
    final Moves moves;

    private final int self;
    private final int replicaCount;
    /** While this replica has no name: whose generations and moves it has been learning. */
    private volatile long likelyName = ClusterName.NONE;

    /** Throws {@link BadInputException} if the directory belongs to another list of replicas. */
    Membership(int self, List<Address> configured, StoredState stored) {
        this.self = self;
        replicaCount = configured.size();
        Member was = stored.ballot().map(Ballot::getMember).orElse(Member.getDefaultInstance());
        Optional<String> misfit = stored.ballot().map(Ballot::getMember).flatMap(this::misfit);
        if (misfit.isPresent()) {
            if (!stored.acceptsLoss()) {
                throw new BadInputException(misfit.get());
            }
            // With other members it is another cluster, which the old one's replicas must not take for theirs.
            was = Member.newBuilder().setCluster(nameAfter(was.getCluster())).build();
        }
        name = new ClusterName(
                replicaCount, was.getCluster(), was.getNaming(), stored.ballot().isPresent());
        generations = new Generations(self, replicaCount, was.getGenerationsList());
        moves = new Moves(
                self,
                configured,
                was.getMovesList().stream()
                        .filter(move -> move.getReplica() < replicaCount)
                        .toList());
    }

    /** Throws what a start with this ballot would. */
    public static void check(int self, List<Address> configured, Ballot ballot) {
        var unused = new Membership(self, configured, new StoredState(Optional.of(ballot), Positions.START, List.of()));
    }

    Member member() {
        return Member.newBuilder()
                .setCluster(name.value())
                .setReplica(self)
                .setReplicaCount(replicaCount)
                .addAllGenerations(generations.latest())
                .addAllMoves(moves.all())
                .setNaming(name.proposal())
                .build();
    }

    /** Safe from any thread, except for probes and answers. */
    PeerMessage.Builder stamp(PeerMessage.Builder message) {
        if (message.hasProbe() || message.hasAnswer()) {
            message.addAllMoves(moves.all());
        }
        // The proposal is read first, because settling on a name clears it.
        return message.setNaming(name.proposal())
                .setCluster(name.value())
                .setGeneration(generations.own())
                .addAllGenerations(generations.latest());
    }

    /** Whether the sender has this replica's name, or has none either. Safe from any thread. */
    boolean isShared(PeerMessage message) {
        return message.getCluster() == name.value();
    }

    /** Whether the sender is of the cluster whose generations this replica holds. Safe from any thread. */
    boolean sharesGenerations(PeerMessage message) {
        return message.getCluster() == (name.value() == ClusterName.NONE ? likelyName : name.value());
    }

    /**
     * Takes what the holder of a place knows. A replica that has no name yet may have been listening to another cluster,
     * so those that have one take only its own claim from it.
     *
     * @return whether there is something new to store
     */
    boolean learnFrom(int holder, PeerMessage message, boolean takingPart) {
        List<Object> before = List.of(name.value(), name.proposal(), generations.latest());
        if (name.value() == ClusterName.NONE && message.getCluster() != ClusterName.NONE) {
            if (likelyName != ClusterName.NONE && likelyName != message.getCluster()) {
                generations.reset();
                moves.reset();
            }
            likelyName = message.getCluster();
            if (takingPart) {
                adoptName();
            }
        }
        name.learn(message.getNaming());
        generations.learn(holder, message.getGeneration());
        boolean moved = false;
        if (sharesGenerations(message)) {
            generations.learn(message.getGenerationsList());
            moved = moves.learn(message.getMovesList());
        }
        return moved || !before.equals(List.of(name.value(), name.proposal(), generations.latest()));
    }

    /** Call once this replica takes part. */
    void adoptName() {
        name.settleOn(likelyName);
    }

    /** Survivors that go on together must arrive at the same name. */
    private long nameAfter(long old) {
        return old == ClusterName.NONE ? old : new SplittableRandom(old + replicaCount).nextLong(1, Long.MAX_VALUE);
    }

    /** Why the directory cannot be used with these settings. */
    private Optional<String> misfit(Member was) {
        if (was.getReplicaCount() == 0) {
            // Its log looks the same whether it was alone or has always led others, who may have a leader of their own.
            return Optional.of("replica.directory is from a release that did not record its cluster, and 'peers' lists"
                            + " no other replica. If it was one of several, put 'peers' back. If it has always been"
                            + " alone, confirm that once with 'foreflow replica recover DIR --accept-loss', which"
                            + " then loses nothing")
                    .filter(unused -> replicaCount == 1);
        }
        // Any quorum of five includes one of the three, and that one joins only when all five have answered it as five.
        boolean grows = was.getReplicaCount() == 3 && replicaCount == 5;
        return was.getReplica() == self && (was.getReplicaCount() == replicaCount || grows)
                ? Optional.empty()
                : Optional.of("replica.directory belongs to replica " + was.getReplica() + " of "
                        + was.getReplicaCount() + ", and the settings make it replica " + self + " of " + replicaCount
                        + ". Put 'id' and 'peers' back. "
                        + (was.getReplicaCount() == 1
                                ? "To go on from a trial, see \"After a trial\" in docs/install.md"
                                : "If most replicas are gone for good, see 'foreflow replica recover'"));
    }
}
