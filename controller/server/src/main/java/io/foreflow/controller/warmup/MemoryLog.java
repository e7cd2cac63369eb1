package io.foreflow.controller.warmup;

import io.foreflow.controller.raft.ReplicaStatus;
import io.foreflow.controller.raft.ReplicatedLog;
import io.foreflow.controller.raft.StateMachine;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/** A log of one replica that stores nothing and always leads, for a warm-up. */
public class MemoryLog implements ReplicatedLog {
    /** About what a disk takes, so that changes pile up into large entries as they do in earnest. */
    private static final long COMMIT_NANOS = 2_000_000;

    private final StateMachine machine;
    private final Executor applying;

    public MemoryLog(StateMachine machine, Executor applying) {
        this.machine = machine;
        this.applying = applying;
    }

    @Override
    public CompletableFuture<Void> append(long term, byte[] entry) {
        return CompletableFuture.runAsync(
                () -> {
                    LockSupport.parkNanos(COMMIT_NANOS);
                    machine.apply(entry);
                },
                applying);
    }

    @Override
    public CompletableFuture<Void> confirmLeadership(long term) {
        return CompletableFuture.completedFuture(null);
    }

    /** No guidance is acted on, so a handover need not wait. */
    @Override
    public long quietNanos(long term) {
        return Long.MAX_VALUE;
    }

    @Override
    public int replicaCount() {
        return 1;
    }

    @Override
    public ReplicaStatus status() {
        return new ReplicaStatus(
                ReplicaStatus.Role.LEADER, 0, 0, 0, 0, 0, 0, List.of(), OptionalInt.of(0), true, List.of());
    }

    @Override
    public void close() {}
}
