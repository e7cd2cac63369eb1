package io.foreflow.protocol.receiver;

import io.foreflow.common.model.Epoch;
import io.foreflow.common.model.NodeId;
import io.foreflow.protocol.Greeting;
import io.foreflow.protocol.Protocol;
import io.foreflow.wire.FromController;
import io.foreflow.wire.Standing;
import io.foreflow.wire.ToController;
import io.foreflow.wire.TopologySummary;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a receiver has heard of who leads. It stays connected to every replica, and a new leader speaks first, so a
 * failover costs no polling, no connecting and no TLS handshake.
 */
final class Replicas {
    private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);
    private static final int UNANSWERED_PROBES_MAX = 2;

    /** A controller closes a connection that has been silent for ten probes' time. */
    private static final int GRACE_MAX = 7;

    private static final class Replica {
        boolean connected;
        long leadingTerm;
        /** What it last said that it leads, whether or not that is believed. */
        OptionalLong toldTerm = OptionalLong.empty();

        long probeDueNanos;
        /** Those that were due and not sent count too. */
        int unansweredProbes;

        /** For how many probes' time more it is waited for, from a slow handshake until a prompt answer. */
        int grace;

        int owedAnswers;
        long greetedNanos;
    }

    private final Replica[] replicas;
    private final ControllerLinks wire;
    private final String[] complaints;
    private final Supplier<Epoch> held;
    private ToController hello;
    private String lastRefusal = "";

    Replicas(NodeId self, int count, TopologySummary topology, ControllerLinks wire, Supplier<Epoch> held) {
        this.held = held;
        this.complaints = new String[count];
        this.replicas = new Replica[count];
        this.wire = wire;
        this.hello = Greeting.of(self, topology);
        for (int controller = 0; controller < count; controller++) {
            disconnected(controller);
        }
    }

    /** Every replica is told at once, since a leader is otherwise not greeted again. The node's own entry is as it was. */
    void topologyChanged(TopologySummary summary) {
        ToController.Builder next = hello.toBuilder();
        next.getHelloBuilder()
                .getTopologyBuilder()
                .setHosts(summary.getHosts())
                .setDigest(summary.getDigest())
                .setDetailsDigest(summary.getDetailsDigest());
        hello = next.build();
        for (int controller = 0; controller < replicas.length; controller++) {
            if (replicas[controller].connected) {
                replicas[controller].owedAnswers++;
                wire.send(controller, hello);
            }
        }
    }

    /** A controller that was slow over the handshake will answer as slowly, and another handshake would only add to its load. */
    void connected(int controller, long handshakeNanos, long nowNanos) {
        replicas[controller].grace = (int) Math.min(GRACE_MAX, 2 * (handshakeNanos / Protocol.PROBE_NANOS));
        replicas[controller].connected = true;
        probe(controller, nowNanos);
    }

    void disconnected(int controller) {
        replicas[controller] = new Replica();
    }

    void reconnect(int controller) {
        if (replicas[controller].connected) {
            disconnected(controller);
            wire.reconnect(controller);
        }
    }

    /** A replica tells of a new term unasked, so that does not show that it hears this node. */
    void heard(int controller, FromController message, long nowNanos) {
        Replica replica = replicas[controller];
        String objection = message.getClose().getObjection();
        if (!objection.isEmpty() && !objection.equals(lastRefusal)) {
            lastRefusal = objection;
            LOG.warn("controller{}: {}", controller, objection);
        }
        boolean unasked = false;
        if (message.hasStanding()) {
            long term = message.getStanding().getLeadingTerm();
            unasked = replica.toldTerm.orElse(term) != term;
            replica.toldTerm = OptionalLong.of(term);
        }
        if (!unasked) {
            replica.unansweredProbes = 0;
        }
        if (message.hasStanding()
                && !unasked
                && --replica.owedAnswers <= 0
                && nowNanos - replica.greetedNanos < Protocol.PROBE_NANOS) {
            replica.grace = 0;
        }
    }

    int graceOf(int controller) {
        return replicas[controller].grace;
    }

    /** A lease says more of a connection than a probe could. */
    void postponeProbe(int controller, long nowNanos) {
        replicas[controller].unansweredProbes = 0;
        replicas[controller].grace = 0;
        replicas[controller].probeDueNanos = nowNanos + Protocol.PROBE_NANOS;
    }

    /** Returns the term that the controller is believed to lead, or 0. */
    long claims(int controller, Standing standing) {
        // What a minority acknowledges is unknown to the rest, who may have a leader of their own.
        boolean minority = standing.getReplicas() > 0 && 2 * standing.getReplicas() <= replicas.length;
        String complaint = minority
                ? "it leads a cluster of " + standing.getReplicas() + ", and 'controllers' lists " + replicas.length
                        + ", so it is not followed"
                : Greeting.objectionIn(standing, replicas.length);
        if (!complaint.isEmpty() && !complaint.equals(complaints[controller])) {
            LOG.warn("controller{}: {}", controller, complaint);
        }
        complaints[controller] = complaint;
        replicas[controller].leadingTerm = minority ? 0 : standing.getLeadingTerm();
        return termOf(controller);
    }

    /** 0 if it does not claim to lead. */
    long termOf(int controller) {
        return replicas[controller].leadingTerm;
    }

    /** The replica that claims the highest term. */
    int likeliestLeader() {
        int best = 0;
        for (int controller = 1; controller < replicas.length; controller++) {
            if (termOf(controller) > termOf(best)) {
                best = controller;
            }
        }
        return best;
    }

    /** Each is probed at the next tick. */
    void hastenProbes(long nowNanos) {
        for (Replica replica : replicas) {
            replica.probeDueNanos = nowNanos;
        }
    }

    /** Counts probes and not time, so that waking from a pause does not condemn every connection. */
    void tick(long nowNanos) {
        for (int controller = 0; controller < replicas.length; controller++) {
            Replica replica = replicas[controller];
            if (!replica.connected || nowNanos - replica.probeDueNanos < 0) {
                continue;
            }
            if (replica.unansweredProbes < UNANSWERED_PROBES_MAX) {
                probe(controller, nowNanos);
            } else if (replica.unansweredProbes < UNANSWERED_PROBES_MAX + replica.grace) {
                // A third greeting would tell the controller that it has been heard.
                replica.unansweredProbes++;
                replica.probeDueNanos = nowNanos + Protocol.PROBE_NANOS;
            } else {
                reconnect(controller);
            }
        }
    }

    private void probe(int controller, long nowNanos) {
        replicas[controller].unansweredProbes++;
        replicas[controller].probeDueNanos = nowNanos + Protocol.PROBE_NANOS;
        replicas[controller].owedAnswers++;
        replicas[controller].greetedNanos = nowNanos;
        Epoch epoch = held.get();
        ToController.Builder greeting = hello.toBuilder();
        greeting.getHelloBuilder().setHeldTerm(epoch.term()).setHeldSequence(epoch.sequence());
        wire.send(controller, greeting.build());
    }
}
