package io.foreflow.controller.server;

import io.foreflow.protocol.TransferTable;
import io.foreflow.wire.Assignments;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The live transfers that a new session must have assigned again. After a failover there are millions, so the session's
 * shard and the planning thread both offer to place them, and the first to come does.
 */
final class Replay {
    final Session session;
    final TransferTable live;

    private @Nullable List<Assignments> assignments;

    Replay(Session session, TransferTable live) {
        this.session = session;
        this.live = live;
    }

    /** Returns the assignments of each batch of {@link TransferTable#all}. Only the first caller is asked to send them. */
    synchronized List<Assignments> place(Consumer<Assignments> send) {
        if (assignments == null) {
            assignments = live.all().stream()
                    .map(batch -> session.term.planner.choose(session.slot, batch))
                    .toList();
            assignments.forEach(send);
        }
        return assignments;
    }
}
