package io.foreflow.controller.health;

import io.foreflow.common.model.NodeId;
import io.foreflow.controller.raft.ReplicatedLog;
import io.foreflow.controller.raft.Terms;
import io.foreflow.wire.Hello;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that the cluster has gone back, as when most directories were restored or emptied, and has it elect beyond
 * every epoch that it has forgotten. The replicas cannot tell by themselves, but agents and switches remember, and would
 * refuse this leader for good. Once they follow it, agents find out what the ledger lacks, and announce it again. Safe
 * from any thread.
 */
public final class TermAudit {
    /** Other nodes may hold somewhat later terms than the first to speak. */
    private static final int TERMS_SKIPPED = 1000;

    /** A node's word costs an election, so one that keeps raising it is not believed again for this long. */
    private static final long PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(10);

    private static final Logger LOG = LoggerFactory.getLogger(TermAudit.class);

    private record Claim(NodeId node, long heldTerm, long ledTerm) {}

    private final AtomicReference<@Nullable Claim> highest = new AtomicReference<>();
    private final Map<NodeId, Long> answeredNanos = new ConcurrentHashMap<>();

    /** Takes a greeting that reached the leader of a term, whose latest epoch has this sequence. */
    public void greeted(NodeId node, Hello hello, long ledTerm, long sequence, long nowNanos) {
        long held = hello.getHeldTerm();
        if (held > ledTerm || (held == ledTerm && hello.getHeldSequence() > sequence)) {
            claimed(node, held, ledTerm, nowNanos);
        }
    }

    /** Takes a node's word that the cluster has forgotten a term. Returns whether the node is believed. */
    public boolean claimed(NodeId node, long held, long ledTerm, long nowNanos) {
        Long answered = answeredNanos.get(node);
        if (answered != null && nowNanos - answered < PATIENCE_NANOS) {
            return false;
        }
        if (held > Terms.CLAIM_MAX) {
            answeredNanos.put(node, nowNanos);
            LOG.warn("{} claims to hold term {}, which is too high to go beyond. Restart that node", node, held);
            return false;
        }
        Claim claim = new Claim(node, held, ledTerm);
        highest.updateAndGet(other -> other != null && other.heldTerm() > held ? other : claim);
        return true;
    }

    /** A leader that has merely been deposed meets later epochs too, but its quorum does not confirm it afterwards. */
    void act(ReplicatedLog log, long nowNanos) {
        Claim claim = highest.getAndSet(null);
        if (claim == null) {
            return;
        }
        log.confirmLeadership(claim.ledTerm()).thenRun(() -> {
            answeredNanos.put(claim.node(), nowNanos);
            LOG.warn(
                    "This cluster has gone back, as when most directories are restored or emptied: it is in term {}, and"
                            + " {} holds a later epoch, of term {}. It elects a leader beyond that, and agents then"
                            + " announce their live transfers again",
                    claim.ledTerm(),
                    claim.node(),
                    claim.heldTerm());
            log.electAbove(claim.ledTerm(), Math.min(Terms.CLAIM_MAX, claim.heldTerm() + TERMS_SKIPPED));
        });
    }
}
