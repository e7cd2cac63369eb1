package io.foreflow.controller.core;

import io.foreflow.controller.ledger.FeatureLevel;
import io.foreflow.controller.ledger.Positions;
import io.foreflow.controller.raft.ReplicatedLog;
import io.foreflow.wire.Change;
import io.foreflow.wire.LedgerEntry;
import io.foreflow.wire.Reducer;
import io.foreflow.wire.StoredReducers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Gathers many agents' changes into few log entries. A lone change goes at once; while the log is busy, changes wait
 * for each other. The leader loop owns it.
 */
final class Proposals {
    private static final int SMALL_ENTRIES_IN_FLIGHT_MAX = 2;
    private static final int FULL_ENTRY_BYTES = 256 << 10;
    private static final int REDUCER_MAX_BYTES = 16;

    private record Proposed(List<LongConsumer> onCommit, long position, boolean hasReducers, long atNanos) {}

    private final ReplicatedLog log;
    private final Term term;
    private final Meters meters;
    private final Runnable wake;
    private final Queue<Proposed> committed = new ConcurrentLinkedQueue<>();
    private final Queue<Proposed> inFlight = new ArrayDeque<>();
    private final LedgerEntry.Builder entry = LedgerEntry.newBuilder().setFormat(FeatureLevel.NEWEST);
    private final StoredReducers.Builder reducers = StoredReducers.newBuilder();
    private List<LongConsumer> onCommit = new ArrayList<>();
    private int entryBytes;

    /** Of the entry that is being gathered. */
    private long position = Positions.drawStart();

    Proposals(ReplicatedLog log, Term term, Meters meters, Runnable wake) {
        this.log = log;
        this.term = term;
        this.meters = meters;
        this.wake = wake;
    }

    /** Tells {@code then} the time once the change is durable, and readers of the ledger see it, and never if the term ends first. */
    void add(Change.Builder draft, LongConsumer then, long nowNanos) {
        Change change = draft.build();
        entry.addChanges(change);
        onCommit.add(then);
        grow(change.getSerializedSize(), nowNanos);
    }

    /** Returns the position of its entry. The feed says when that is committed. */
    long add(Reducer reducer, long nowNanos) {
        long loggedAt = position;
        reducers.addShuffle(reducer.getShuffle())
                .addPartition(reducer.getFirstPartition())
                .addHost(reducer.getHost());
        grow(REDUCER_MAX_BYTES, nowNanos);
        return loggedAt;
    }

    void runCommitted(long nowNanos) {
        for (Proposed done = committed.poll(); done != null; done = committed.poll()) {
            inFlight.remove();
            meters.commit.record(nowNanos - done.atNanos(), TimeUnit.NANOSECONDS);
            term.inheritance.committedIn(nowNanos - done.atNanos());
            term.feed.committed(done.position(), done.hasReducers());
            if (done.hasReducers()) {
                term.wantBeat();
            }
            done.onCommit().forEach(then -> then.accept(nowNanos));
        }
    }

    /** How long the oldest entry has awaited its commit. */
    long delayNanos(long nowNanos) {
        return inFlight.isEmpty() ? 0 : nowNanos - inFlight.element().atNanos();
    }

    void proposeIfIdle(long nowNanos) {
        if (entryBytes > 0 && inFlight.size() < SMALL_ENTRIES_IN_FLIGHT_MAX) {
            propose(nowNanos);
        }
    }

    private void grow(int bytes, long nowNanos) {
        entryBytes += bytes;
        if (entryBytes >= FULL_ENTRY_BYTES) {
            propose(nowNanos);
        }
    }

    private void propose(long nowNanos) {
        Proposed proposed = new Proposed(onCommit, position, reducers.getShuffleCount() > 0, nowNanos);
        byte[] bytes =
                entry.setPosition(position++).setReducers(reducers).build().toByteArray();
        entry.clearChanges();
        reducers.clear();
        onCommit = new ArrayList<>();
        entryBytes = 0;
        inFlight.add(proposed);
        // A failure means that the term is over, which the log tells the controller itself.
        log.append(term.number, bytes).thenRun(() -> {
            committed.add(proposed);
            wake.run();
        });
    }
}
