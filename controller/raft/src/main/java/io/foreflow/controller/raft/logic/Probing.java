package io.foreflow.controller.raft.logic;

import com.google.protobuf.ByteString;
import io.foreflow.common.settings.Address;
import io.foreflow.controller.raft.ReplicaStatus.Role;
import io.foreflow.wire.replica.Answer;
import io.foreflow.wire.replica.PeerMessage;
import io.foreflow.wire.replica.Position;
import io.foreflow.wire.replica.Probe;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The questions by which replicas find out who holds each place, and by which one that has started claims its own and
 * learns its {@link VoteFloor}. Methods take the replica's {@link Raft} once it runs. Owned by the loop.
 */
final class Probing {
    private record Voucher(long incarnation, long generation, Position position) {}

    private static final Logger LOG = LoggerFactory.getLogger(Probing.class);

    private final ReplicaLogic.Parts parts;
    private final ReplicaIncarnations incarnations;
    private final Membership membership;
    private final Generations generations;
    private final VoteFloor floor;
    private final Peers peers;
    private final InstantSource wallClock;
    private final Map<Integer, Voucher> vouchers = new HashMap<>();
    private List<Address> dialled;

    Probing(ReplicaLogic.Parts parts, List<Address> configured, Peers peers, InstantSource wallClock) {
        this.parts = parts;
        this.peers = peers;
        this.wallClock = wallClock;
        incarnations = parts.incarnations();
        membership = parts.membership();
        generations = membership.generations;
        floor = parts.floor();
        dialled = configured;
    }

    /** Returns the probe's nonce. */
    long probe(int peer) {
        long nonce = incarnations.newNonce();
        incarnations.send(
                peer,
                PeerMessage.newBuilder()
                        .setProbe(Probe.newBuilder().setNonce(nonce).setWantsVoucher(floor.wantsVoucher())));
        return nonce;
    }

    /** {@code own} says how this replica's log stands. */
    void answer(int from, PeerMessage probe, int term, Answer.Builder own, @Nullable Raft raft) {
        if (raft != null
                && probe.getGeneration() != Generations.UNCLAIMED
                && incarnations.holder(from) == probe.getIncarnation()
                && probe.getProbe().getWantsVoucher()) {
            voucherFor(from, probe, raft).ifPresent(own::setVoucher);
        }
        own.setNonce(probe.getProbe().getNonce())
                .setRecognised(incarnations.holder(from))
                .setLeads(raft != null && raft.role() == Role.LEADER);
        incarnations.send(from, PeerMessage.newBuilder().setTerm(term).setAnswer(own));
    }

    /** Returns whether the answerer holds its place. */
    boolean takeAsHolder(int from, PeerMessage answer) {
        long settledBefore = incarnations.settledFromNonce();
        boolean holds = incarnations.answered(from, answer.getIncarnation(), answer.getAnswer());
        if (incarnations.settledFromNonce() != settledBefore) {
            floor.startRoundOver();
        }
        return holds;
    }

    /** Takes what any message of a holder says of the cluster, and returns whether there is something new to store. */
    boolean learnFrom(int holder, PeerMessage message, boolean takingPart) {
        List<Long> before = generations.latest();
        if (!membership.learnFrom(holder, message, takingPart)) {
            return false;
        }
        if (!before.equals(generations.latest())) {
            // The process that is gone may have answered, or its successor may have forgotten this one's claim.
            incarnations.unsettle();
            floor.startRoundOver();
        }
        followMoves();
        return true;
    }

    /** Takes a holder's answer, and this replica's own. */
    void count(int from, PeerMessage message, Answer own) {
        Answer answer = message.getAnswer();
        if (answer.getRecognised() != incarnations.incarnation()
                || membership.name.strangers().contains(from)) {
            return;
        }
        if (floor.mayClaimAfter(from, answer) && generations.own() == Generations.UNCLAIMED) {
            generations.claim(wallClock, parts.random());
        }
        if (generations.isOwnKnownTo(message)) {
            floor.recognisedBy(from, message.getTerm(), answer);
            if (answer.getNonce() >= incarnations.settledFromNonce()) {
                floor.countInRound(from, answer, own);
            }
        }
    }

    /** Dials each replica where it is now known to be. */
    void followMoves() {
        List<Address> was = dialled;
        dialled = membership.moves.addresses();
        incarnations
                .others()
                .filter(peer -> !dialled.get(peer).equals(was.get(peer)))
                .forEach(peer -> {
                    LOG.info("Replica {} has moved from {} to {}", peer, was.get(peer), dialled.get(peer));
                    peers.move(peer, dialled.get(peer));
                    incarnations.forget(peer);
                    floor.startRoundOver();
                });
    }

    /** Says why this replica does not take part, or ignores a peer. */
    void complain() {
        List<Integer> strangers = membership.name.strangers();
        if (!strangers.isEmpty()) {
            LOG.error(
                    "Ignoring replicas {}, whose directories belong to another cluster than this one's or each other's."
                            + " Check 'peers' and 'directory', and empty the directory that does not belong here",
                    strangers);
        } else if (floor.isOutnumbered()) {
            LOG.error(
                    "Most replicas have lost their disks, so acknowledged transfers may be missing from the rest. Bring back"
                            + " a lost disk, or stop a surviving replica and run 'foreflow replica recover' on its directory");
        } else if (!floor.isKnown()) {
            LOG.warn(
                    "Waiting for replicas {}, at {}. Check that they run, and list the same peers. If one is gone or"
                            + " elsewhere, or this machine is to take its place back, run 'foreflow replica replace'",
                    floor.awaited(),
                    floor.awaited().stream().map(dialled::get).toList());
        }
    }

    /**
     * An entry that commits without the restarted replica, and after its claim was known, outranks all that it may have
     * promised before, and tells a majority of the claim. With it, one of five replicas can rejoin while another is down.
     */
    private Optional<Position> voucherFor(int replica, PeerMessage probe, Raft raft) {
        if (!raft.isEstablished() || raft.isResigning()) {
            return Optional.empty();
        }
        Voucher voucher = vouchers.get(replica);
        if (voucher == null
                || voucher.incarnation() != probe.getIncarnation()
                || voucher.generation() != probe.getGeneration()
                || voucher.position().getTerm() != raft.term()) {
            raft.propose(ByteString.EMPTY, committed -> {});
            if (raft.isEstablished()) {
                vouchers.put(replica, new Voucher(probe.getIncarnation(), probe.getGeneration(), raft.last()));
            }
            return Optional.empty();
        }
        return voucher.position().getIndex() <= raft.commitIndex() ? Optional.of(voucher.position()) : Optional.empty();
    }
}
