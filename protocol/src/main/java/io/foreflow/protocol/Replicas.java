package io.foreflow.protocol;

import io.foreflow.common.model.NodeId;
import io.foreflow.wire.Hello;
import io.foreflow.wire.ToController;

/**
 * What a receiver has heard of who leads. It stays connected to every replica, and a new leader speaks first, so a
 * failover costs no polling, no connecting and no TLS handshake.
 */
final class Replicas {
    private static final int UNANSWERED_PROBES_MAX = 2;

    private static final class Replica {
        boolean connected;
        long leadingTerm;
        long probeDueNanos;
        int unansweredProbes;
    }

    private final Replica[] replicas;
    private final ControllerLinks wire;
    private final ToController hello;

    Replicas(NodeId self, int count, ControllerLinks wire) {
        this.replicas = new Replica[count];
        this.wire = wire;
        this.hello = ToController.newBuilder()
                .setHello(Hello.newBuilder().setVersion(Protocol.VERSION).setNode(self.toString()))
                .build();
        for (int controller = 0; controller < count; controller++) {
            disconnected(controller);
        }
    }

    void connected(int controller, long nowNanos) {
        replicas[controller].connected = true;
        probe(controller, nowNanos);
    }

    void disconnected(int controller) {
        replicas[controller] = new Replica();
    }

    void heard(int controller) {
        replicas[controller].unansweredProbes = 0;
    }

    /** A lease says more of a connection than a probe could. */
    void postponeProbe(int controller, long nowNanos) {
        replicas[controller].probeDueNanos = nowNanos + Protocol.PROBE_NANOS;
    }

    void claims(int controller, long leadingTerm) {
        replicas[controller].leadingTerm = leadingTerm;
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

    /** Counts probes and not time, so that waking from a pause does not condemn every connection. */
    void tick(long nowNanos) {
        for (int controller = 0; controller < replicas.length; controller++) {
            Replica replica = replicas[controller];
            if (!replica.connected || nowNanos - replica.probeDueNanos < 0) {
                continue;
            }
            if (replica.unansweredProbes < UNANSWERED_PROBES_MAX) {
                probe(controller, nowNanos);
            } else {
                disconnected(controller);
                wire.reconnect(controller);
            }
        }
    }

    private void probe(int controller, long nowNanos) {
        replicas[controller].unansweredProbes++;
        replicas[controller].probeDueNanos = nowNanos + Protocol.PROBE_NANOS;
        wire.send(controller, hello);
    }
}
