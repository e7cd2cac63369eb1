package io.foreflow.controller.raft.logic;

import com.google.protobuf.ByteString;
import io.foreflow.controller.raft.StateMachine;
import io.foreflow.wire.replica.Position;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Hands the loop's decisions to the state machine's own thread, in order. */
final class Applier {
    private interface Step {
        void run() throws IOException;
    }

    private final StateMachine machine;
    private final Executor thread;
    private final Storage storage;
    private final GuardedLoop loop;
    private volatile long appliedIndex;
    /** Owned by the state machine's thread. */
    private boolean broken;

    Applier(StateMachine machine, Executor thread, Storage storage, GuardedLoop loop) {
        this.machine = machine;
        this.thread = thread;
        this.storage = storage;
        this.loop = loop;
    }

    long appliedIndex() {
        return appliedIndex;
    }

    void apply(long index, ByteString data) {
        submit(() -> {
            if (!data.isEmpty()) {
                machine.apply(data.toByteArray());
            }
            appliedIndex = index;
        });
    }

    /** Completes with the snapshot's size in bytes, once it is saved. The position is that of the latest entry. */
    CompletableFuture<Long> snapshot(Position position) {
        CompletableFuture<StateMachine.Snapshot> taken = new CompletableFuture<>();
        submit(() -> taken.complete(machine.snapshot()));
        return taken.thenCompose(snapshot -> storage.saveSnapshot(position, snapshot));
    }

    CompletableFuture<Void> restore(long index) {
        CompletableFuture<Void> restored = new CompletableFuture<>();
        submit(() -> {
            try (InputStream in = storage.openSnapshot(index)) {
                machine.restore(in);
            }
            appliedIndex = index;
            restored.complete(null);
        });
        return restored;
    }

    void startLeading(int term) {
        submit(() -> machine.startLeading(term));
    }

    void stopLeading() {
        submit(machine::stopLeading);
    }

    /** Runs after all that was handed over before, unless that broke the state machine. */
    void then(Runnable action) {
        submit(action::run);
    }

    private void submit(Step step) {
        thread.execute(() -> {
            try {
                if (!broken) {
                    step.run();
                }
            } catch (IOException | RuntimeException | Error failure) {
                broken = true;
                loop.fail(failure);
            }
        });
    }
}
