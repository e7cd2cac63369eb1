package io.foreflow.controller.core;

import io.foreflow.common.plan.EncodedEndings;
import io.foreflow.controller.planner.Planner;
import io.foreflow.controller.planner.paths.Sampling;
import io.foreflow.protocol.transfers.TransferTable;
import io.foreflow.wire.Report;
import io.foreflow.wire.StoredReducers;
import io.foreflow.wire.Transfers;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's reducers, and the transfers that agents had when their sessions began, of which the planner has yet to hear. After a failover there
 * may be millions. Their agents place them by the plan meanwhile, so they take only the planning thread's spare time.
 */
final class EarlierTransfers {
    private static final int PIECE_ROWS = 4096;

    /** Some seconds of a busy host's. */
    private static final int UNREAD_REPORTS_MAX = 64;

    /**
     * @param weight how many transfers each of these stands for
     * @param unread later reports, which may bind or end them
     */
    private record Sample(TransferTable live, int weight, List<Report> unread) {
        TransferTable upToDate() {
            for (Report report : unread) {
                live.bind(report.getDestinations());
                report.getEndingsList().forEach(endings -> live.remove(new EncodedEndings(endings)));
            }
            unread.clear();
            return live;
        }
    }

    private final Map<Session, Sample> waiting = new LinkedHashMap<>();

    private final Supplier<Iterator<StoredReducers>> ledger;
    private final LongSupplier ledgerBlocks;

    /** Null until the planning thread has asked the ledger for them. */
    private @Nullable Iterator<StoredReducers> readers;

    EarlierTransfers(Supplier<Iterator<StoredReducers>> ledger, LongSupplier ledgerBlocks) {
        this.ledgerBlocks = ledgerBlocks;
        this.ledger = ledger;
    }

    /** For a new planner. */
    void startAgain() {
        readers = null;
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    void add(Session session, TransferTable live) {
        int oneIn = Sampling.oneInOfEarlier(ledgerBlocks.getAsLong());
        if (oneIn > 1) {
            live.retainPages(sequence -> Sampling.isPicked(session.host(), sequence, oneIn));
        }
        if (live.size() > 0) {
            waiting.put(session, new Sample(live, oneIn, new ArrayList<>()));
        }
    }

    void remove(Session session) {
        waiting.remove(session);
    }

    /** Those that wait may be bound or end meanwhile. That is left for spare time too, since leases wait for all else. */
    void absorb(PeerEvent.Reported report) {
        Sample sample = waiting.isEmpty() ? null : waiting.get(report.session());
        if (sample != null) {
            sample.unread().add(report.report());
            if (sample.unread().size() >= UNREAD_REPORTS_MAX) {
                sample.upToDate();
            }
        }
    }

    /** Only if some wait. */
    void tellPiece(Planner planner, long nowNanos) {
        readers = readers == null ? ledger.get() : readers;
        for (int rows = 0; readers.hasNext(); rows++) {
            if (rows >= PIECE_ROWS) {
                return;
            }
            StoredReducers batch = readers.next();
            for (int i = 0; i < batch.getShuffleCount(); i++, rows++) {
                planner.readBy(batch.getShuffle(i), batch.getPartition(i), batch.getHost(i), nowNanos);
            }
        }
        Map.Entry<Session, Sample> first = waiting.entrySet().iterator().next();
        TransferTable live = first.getValue().upToDate();
        for (Transfers batch : live.oldest(PIECE_ROWS)) {
            planner.announcedEarlier(
                    first.getKey().host(), batch, first.getValue().weight(), nowNanos);
            live.removeBelow(batch.getFirstSequence() + batch.getSizeBytesCount());
        }
        if (live.size() == 0) {
            remove(first.getKey());
        }
    }
}
