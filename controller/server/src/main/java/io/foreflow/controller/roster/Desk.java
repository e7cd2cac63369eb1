package io.foreflow.controller.roster;

import static io.foreflow.controller.roster.RosterRules.require;

import io.foreflow.common.BadInputException;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Scalars;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.Token;
import io.foreflow.protocol.roster.Roster;
import io.foreflow.wire.roster.Charter;
import io.foreflow.wire.roster.Order;
import io.foreflow.wire.roster.RosterAnswer;
import io.foreflow.wire.roster.RosterChange;
import io.foreflow.wire.roster.RosterQuestion;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's side of joining: it enrols hosts, obeys operators, and retires the hosts that have vanished. One thread owns it. */
final class Desk {
    private static final int MISSED_QUESTIONS_MIN = 3;

    /** The elections that a node's session may have seen since its last answer about the roster. */
    private static final long UNHEARD_TERMS_MAX = 100;

    private static final Logger LOG = LoggerFactory.getLogger(Desk.class);

    private final RosterReplica replica;
    private final Network network;
    private final IntSupplier askers;

    /** Empty in a cluster with a topology file, whose roster has only who is shut out. */
    private final Optional<Signing> signing;

    private final Map<String, Long> heardNanosByName = new HashMap<>();
    private long term;
    private long termStartNanos;
    private long lossTerm;
    private long summedVersion = -1;
    private int checksum;

    Desk(RosterReplica replica, Network network, Optional<Signing> signing, IntSupplier askers) {
        this.askers = askers;
        this.replica = replica;
        this.network = network;
        this.signing = signing;
    }

    /** A deposed leader's roster may be old, and its askers would take that for a log which has gone back. */
    CompletableFuture<RosterAnswer> answer(RosterQuestion question, X509Certificate asker) {
        RosterAnswer answer = draft(question, asker);
        return replica.confirm(term)
                .handle((confirmed, deposed) -> deposed == null ? answer : RosterAnswer.getDefaultInstance());
    }

    private RosterAnswer draft(RosterQuestion question, X509Certificate asker) {
        RosterAnswer.Builder answer = RosterAnswer.newBuilder();
        try {
            if (!takeOffice()) {
                return answer.build();
            }
            String certificate = serve(question, asker);
            if (outlastsLoss(question, asker)) {
                answer.setCertificate(certificate);
                Roster roster = replica.roster();
                checksum = roster.version() == summedVersion ? checksum : roster.checksum();
                summedVersion = roster.version();
                answer.setChange(roster.since(question.getVersion()))
                        .setChecksum(checksum)
                        .setTerm((int) term)
                        .setPeriodMillis((int) period().toMillis());
            }
        } catch (BadInputException | IOException e) {
            answer.setRefusal(String.valueOf(e.getMessage()));
        } catch (CompletionException deposed) {
            LOG.debug("The roster was not changed", deposed);
        }
        return answer.build();
    }

    /** Call it every few seconds. */
    void keepUp() throws IOException {
        try {
            if (takeOffice()) {
                updateCharter();
                signing.ifPresent(present -> retireAfter(present.settings().retireAfter()));
            }
        } catch (CompletionException deposed) {
            LOG.debug("The roster was not changed", deposed);
        }
    }

    /** Returns whether this replica leads. What an earlier leader heard is unknown, so every host starts a term as just heard. */
    private boolean takeOffice() throws IOException {
        long leading = replica.term();
        if (leading != 0 && leading != term) {
            term = leading;
            termStartNanos = System.nanoTime();
            heardNanosByName.clear();
            updateCharter();
        }
        return leading != 0;
    }

    /**
     * Takes the asker's word, if it says that the log has gone back, and returns whether this term goes on. A host that gets
     * another number restarts as soon as it is answered, so its session cannot be left to tell.
     */
    private boolean outlastsLoss(RosterQuestion question, X509Certificate asker) {
        if (question.getLostTerm() == 0) {
            return true;
        }
        if (lossTerm != term) {
            replica.recordLoss(term);
            lossTerm = term;
            LOG.error(
                    "The roster has gone back, as when most controllers' disks are lost or restored. Hosts join again by themselves."
                            + " Repeat any 'foreflow hosts --shut-out' or '--void-tokens' that may have been lost");
        }
        // A host whose own certificate has just failed asks with its token.
        NodeId witness = Certificates.nodeOf(asker)
                .orElseGet(() -> new NodeId(
                        NodeId.Role.AGENT,
                        replica.roster()
                                .holderOf(RosterRules.keyOf(question.getClaim(), asker))
                                .getNumber()));
        return !replica.leaveBehind(term, witness, question.getLostTerm() + UNHEARD_TERMS_MAX);
    }

    /** Returns the asker's new certificate, if it gets one. */
    private String serve(RosterQuestion question, X509Certificate asker) throws IOException {
        Optional<NodeId> node = Certificates.nodeOf(asker);
        boolean orders = question.getOrder().getWhatCase() != Order.WhatCase.WHAT_NOT_SET;
        require(node.isPresent() || question.hasClaim(), "only the cluster's nodes may read the roster");
        if (signing.isEmpty()) {
            require(
                    !orders && !question.hasClaim(),
                    "this cluster's hosts are in a topology file, and do not join by themselves");
            return "";
        }
        Certificates trusted = network.certificates().orElseThrow();
        require(
                (node.isPresent() || Token.is(asker)) == trusted.vouchFor(asker),
                "only the cluster's own authority makes tokens and nodes' certificates, and only the site's makes others");
        if (orders) {
            require(
                    node.map(NodeId::role).equals(Optional.of(NodeId.Role.OPERATOR)),
                    "this takes an operator's certificate");
            commit(rules().obey(question.getOrder()));
        } else if (question.hasClaim()) {
            commit(rules().enrol(question.getClaim(), asker));
            heardNanosByName.put(question.getClaim().getName(), System.nanoTime());
            return signing.get().certify(question.getClaim(), asker, replica.roster(), trusted);
        }
        require(replica.roster().objectionTo(asker).isEmpty(), "this certificate is no longer a host's");
        return "";
    }

    private void updateCharter() throws IOException {
        Charter.Builder charter = replica.roster().charter().toBuilder();
        network.findTrustBeyond(charter.getTrust()).ifPresent(charter::setTrust);
        if (signing.isPresent()) {
            charter.setAuthorities(network.certificates().orElseThrow().authoritiesPem())
                    .setNicBytesPerSecond(signing.get().settings().nic().bytesPerSecond())
                    .setUplinkBytesPerSecond(signing.get().settings().uplink().bytesPerSecond());
        }
        commit(rules().change(List.of(), charter.build()));
    }

    private void retireAfter(Duration silence) {
        long fromNanos = System.nanoTime() - Math.max(silence.toNanos(), MISSED_QUESTIONS_MIN * period().toNanos());
        heardNanosByName.values().removeIf(heardNanos -> heardNanos - fromNanos < 0);
        if (termStartNanos - fromNanos < 0) {
            commit(rules().retire(replica.roster().members().stream()
                    .filter(member -> !heardNanosByName.containsKey(member.getName()))));
        }
    }

    /** How often each node is to ask, so that a leader hears some 300 questions a second at most. */
    private Duration period() {
        return Duration.ofMillis(2000 + 3L * askers.getAsInt());
    }

    private RosterRules rules() {
        return new RosterRules(replica.roster(), Instant.now());
    }

    private void commit(RosterChange change) {
        if (change.getVersion() != replica.roster().version()) {
            replica.commit(term, change);
            change.getMembersList()
                    .forEach(member -> LOG.info(
                            "Host {}, {}, is {}",
                            member.getNumber(),
                            member.getName(),
                            Scalars.format(member.getState())));
        }
    }
}
