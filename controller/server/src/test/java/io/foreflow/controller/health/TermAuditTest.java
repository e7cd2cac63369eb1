package io.foreflow.controller.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.NodeId;
import io.foreflow.controller.raft.NotLeaderException;
import io.foreflow.controller.raft.ReplicaStatus;
import io.foreflow.controller.raft.ReplicatedLog;
import io.foreflow.controller.raft.Terms;
import io.foreflow.wire.Hello;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The leader of term 5 has given out 100 epochs. */
class TermAuditTest implements ReplicatedLog {
    private final TermAudit audit = new TermAudit();
    private final List<Long> electedAbove = new ArrayList<>();
    private boolean deposed;

    private void greet(int agent, long term, long sequence) {
        Hello hello =
                Hello.newBuilder().setHeldTerm(term).setHeldSequence(sequence).build();
        audit.greeted(new NodeId(NodeId.Role.AGENT, agent), hello, 5, 100, 0);
        audit.act(this, 0);
    }

    @Test
    void onlyAnEpochThatTheLeaderHasNotReachedCausesAnElection() {
        greet(0, 4, 1000);
        greet(0, 5, 100);
        assertThat(electedAbove).isEmpty();

        greet(0, 5, 101);
        greet(1, 9, 1);
        assertThat(electedAbove).containsExactly(1005L, 1009L);
    }

    @Test
    void aDeposedLeaderDoesNothingAndTheNodeIsStillBelievedLater() {
        deposed = true;
        greet(0, 6, 1);
        assertThat(electedAbove).isEmpty();

        deposed = false;
        greet(0, 6, 1);
        assertThat(electedAbove).hasSize(1);
    }

    @Test
    void noNodeCanUseUpTheTermsOrKeepCausingElections() {
        greet(0, Integer.MAX_VALUE, 1);
        greet(1, -1, 1);
        assertThat(electedAbove).isEmpty();

        greet(2, Terms.CLAIM_MAX, 1);
        greet(2, 2000, 1);
        assertThat(electedAbove).containsExactly((long) Terms.CLAIM_MAX);
    }

    @Override
    public void electAbove(long term, long used) {
        electedAbove.add(used);
    }

    @Override
    public CompletableFuture<Void> confirmLeadership(long term) {
        return deposed
                ? CompletableFuture.failedFuture(new NotLeaderException(term))
                : CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> append(long term, byte[] entry) {
        throw new UnsupportedOperationException();
    }

    @Override
    public int replicaCount() {
        return 3;
    }

    @Override
    public ReplicaStatus status() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
