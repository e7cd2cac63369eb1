package io.foreflow.controller.node;

import com.google.protobuf.InvalidProtocolBufferException;
import io.foreflow.controller.core.Controller;
import io.foreflow.controller.jobs.JobWatch;
import io.foreflow.controller.ledger.FeatureLevel;
import io.foreflow.controller.lineage.LineageIntake;
import io.foreflow.controller.raft.ReplicatedLog;
import io.foreflow.wire.DeclarationsChange;
import io.foreflow.wire.LedgerEntry;
import io.foreflow.wire.RunLogChange;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Puts changes to the log of runs and to the declarations in entries of their own, since they are rare and nothing waits for them. */
record RunLogWriter(int id, Controller controller, ReplicatedLog log) implements JobWatch.Leader, LineageIntake.Leader {
    /** A leader that hears no quorum steps down well within this. */
    private static final int QUORUM_WAIT_SECONDS = 5;

    /**
     * By the term, and not by whether it renews leases, which slow disks can stop. A new leader first waits until it has all the
     * runs that earlier leaders stored.
     */
    @Override
    public boolean leads() {
        return termWithRuns() != 0;
    }

    @Override
    public boolean isConfirmed() {
        long term = termWithRuns();
        return term != 0
                && log.confirmLeadership(term)
                        .handle((confirmed, failure) -> failure == null)
                        .completeOnTimeout(false, QUORUM_WAIT_SECONDS, TimeUnit.SECONDS)
                        .join();
    }

    private long termWithRuns() {
        long term = controller.leadership().term();
        if (term != 0) {
            controller.ledger().awaitInheritedRuns();
        }
        return term;
    }

    @Override
    public void commit(RunLogChange change) {
        commit(LedgerEntry.newBuilder().setRuns(change.toByteString()));
        controller.ledger().awaitRuns();
    }

    @Override
    public void commit(DeclarationsChange change) {
        commit(LedgerEntry.newBuilder().setDeclarations(change.toByteString()));
    }

    @Override
    public boolean followsAnother() {
        return log.status().leader().orElse(id) != id;
    }

    @Override
    public boolean isAlone() {
        return log.replicaCount() == 1;
    }

    @Override
    public void offer(DeclarationsChange change) {
        offer(LedgerEntry.newBuilder().setDeclarations(change.toByteString()));
    }

    @Override
    public void offer(RunLogChange change) {
        offer(LedgerEntry.newBuilder().setRuns(change.toByteString()));
    }

    private void offer(LedgerEntry.Builder content) {
        log.status().leader().stream()
                .filter(leader -> leader != id)
                .forEach(leader -> log.sendRequest(leader, content.build().toByteArray()));
    }

    /** The listeners hear what other replicas offer. */
    void onOffer(Consumer<DeclarationsChange> events, Consumer<RunLogChange> runs) {
        log.onRequest(request -> {
            try {
                LedgerEntry offer = LedgerEntry.parseFrom(request);
                if (!offer.getDeclarations().isEmpty()) {
                    events.accept(DeclarationsChange.parseFrom(offer.getDeclarations()));
                } else if (!offer.getRuns().isEmpty()) {
                    runs.accept(RunLogChange.parseFrom(offer.getRuns()));
                }
            } catch (InvalidProtocolBufferException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private void commit(LedgerEntry.Builder content) {
        LedgerEntry entry = content.setFormat(FeatureLevel.NEWEST).build();
        log.append(controller.leadership().term(), entry.toByteArray()).join();
        controller.ledger().catchUp();
    }
}
