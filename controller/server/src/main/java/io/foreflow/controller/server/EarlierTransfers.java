package io.foreflow.controller.server;

import io.foreflow.controller.planner.Planner;
import io.foreflow.protocol.TransferTable;
import io.foreflow.wire.Transfers;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The live transfers that agents had when their sessions began, and that the planner has yet to hear of. After a failover there
 * may be millions. Their agents place them by the plan meanwhile, so they take only the planning thread's spare time.
 */
final class EarlierTransfers {
    private static final int PIECE_ROWS = 4096;

    private final Map<Session, TransferTable> waiting = new LinkedHashMap<>();

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    void add(Session session, TransferTable live) {
        if (live.size() > 0) {
            waiting.put(session, live);
        }
    }

    void remove(Session session) {
        waiting.remove(session);
    }

    /** The planner takes a host's transfers in order, so new ones queue behind those that wait. Returns whether any do. */
    boolean absorb(PeerEvent.Reported report) {
        TransferTable live = waiting.get(report.session());
        if (live != null) {
            report.batches().forEach(live::add);
            report.endings().forEach(endings -> live.remove(endings.getSequenceCount(), endings::getSequence));
        }
        return live != null;
    }

    /** Only if some wait. */
    void tellPiece(Planner planner, long nowNanos) {
        Map.Entry<Session, TransferTable> first = waiting.entrySet().iterator().next();
        TransferTable live = first.getValue();
        for (Transfers batch : live.oldest(PIECE_ROWS)) {
            planner.announced(first.getKey().host(), batch, nowNanos);
            live.removeBelow(batch.getFirstSequence() + batch.getSizeBytesCount());
        }
        if (live.size() == 0) {
            remove(first.getKey());
        }
    }
}
