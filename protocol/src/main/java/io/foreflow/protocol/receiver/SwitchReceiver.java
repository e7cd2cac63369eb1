package io.foreflow.protocol.receiver;

import io.foreflow.common.model.NodeId;
import io.foreflow.wire.Counters;
import io.foreflow.wire.FromController;
import io.foreflow.wire.Resume;
import io.foreflow.wire.Rules;
import io.foreflow.wire.ToController;
import java.util.function.Consumer;

/** A switch's end of the protocol: rules come in under a lease, and counters go out. */
public final class SwitchReceiver extends Receiver {
    private final Consumer<Rules> table;
    private Rules kept = Rules.getDefaultInstance();

    /** {@code table} gets each whole rule table, and an empty one when the lease ends. */
    public SwitchReceiver(NodeId self, Consumer<Rules> table, ReceiverIo surroundings, long nowNanos) {
        super(self, surroundings, nowNanos);
        this.table = table;
    }

    /** Dropped if no leader is listening. */
    public void report(Counters counters) {
        if (isResumed()) {
            send(ToController.newBuilder().setCounters(counters));
        }
    }

    @Override
    void resumed(Resume resume, long nowNanos) {
        kept = Rules.getDefaultInstance();
    }

    @Override
    void told(FromController message, long nowNanos) {
        if (message.hasRules()) {
            kept = message.getRules();
            if (isLeased(nowNanos)) {
                table.accept(kept);
            }
        }
    }

    @Override
    void restored(long nowNanos) {
        table.accept(kept);
    }

    @Override
    void lapsed(long nowNanos) {
        table.accept(Rules.getDefaultInstance());
    }
}
