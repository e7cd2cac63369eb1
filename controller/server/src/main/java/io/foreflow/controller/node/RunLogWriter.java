package io.foreflow.controller.node;

import io.foreflow.controller.core.Controller;
import io.foreflow.controller.jobs.JobWatch;
import io.foreflow.controller.ledger.FeatureLevel;
import io.foreflow.controller.lineage.LineageIntake;
import io.foreflow.controller.raft.ReplicatedLog;
import io.foreflow.wire.DeclarationsChange;
import io.foreflow.wire.LedgerEntry;
import io.foreflow.wire.RunLogChange;

/** Puts changes to the log of runs and to the declarations in entries of their own, since they are rare and nothing waits for them. */
record RunLogWriter(Controller controller, ReplicatedLog log) implements JobWatch.Leader, LineageIntake.Leader {
    @Override
    public boolean leads() {
        return controller.leadership().active();
    }

    @Override
    public boolean isConfirmed() {
        return ControllerStatus.isConfirmed(controller.leadership().term(), log);
    }

    @Override
    public void commit(RunLogChange change) {
        commit(LedgerEntry.newBuilder().setRuns(change.toByteString()));
    }

    @Override
    public void commit(DeclarationsChange change) {
        commit(LedgerEntry.newBuilder().setDeclarations(change.toByteString()));
    }

    private void commit(LedgerEntry.Builder content) {
        LedgerEntry entry = content.setFormat(FeatureLevel.NEWEST).build();
        log.append(controller.leadership().term(), entry.toByteArray()).join();
        controller.ledger().catchUp();
    }
}
