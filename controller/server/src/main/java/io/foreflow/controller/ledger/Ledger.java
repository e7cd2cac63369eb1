package io.foreflow.controller.ledger;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.foreflow.common.history.History;
import io.foreflow.controller.planner.jobs.Declarations;
import io.foreflow.controller.planner.jobs.RunLog;
import io.foreflow.controller.planner.jobs.SavedLog;
import io.foreflow.controller.raft.StateMachine.Snapshot;
import io.foreflow.protocol.roster.Roster;
import io.foreflow.protocol.transfers.BatchWriter;
import io.foreflow.protocol.transfers.TransferTable;
import io.foreflow.wire.Change;
import io.foreflow.wire.DeclarationsChange;
import io.foreflow.wire.Join;
import io.foreflow.wire.LedgerEntry;
import io.foreflow.wire.RunLogChange;
import io.foreflow.wire.SnapshotHeader;
import io.foreflow.wire.StandingPlan;
import io.foreflow.wire.StoredReducers;
import io.foreflow.wire.roster.RosterChange;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The replicated state. It changes only by committed entries, and hands each kind of record to the class that keeps it.
 *
 * <p>Decoding a storm takes as long as committing it, and an acknowledgement needs only the commit. So entries are
 * posted at once and entered later, by {@link #catchUp} or by whoever next reads a book.
 */
public final class Ledger {

    /** Beyond this the log's thread enters them itself, which slows commits and so admission. */
    private static final long POSTED_MAX_BYTES = 16L << 20;

    /**
     * The last time that an agent showed the ledger to have gone back.
     *
     * @param atSeconds since 1970, or 0 if none has
     * @param recovering whether no leader has finished a {@code RollCall} since
     */
    public record Loss(long atSeconds, boolean recovering) {}

    // Guarded by this.
    private final Books books;
    private final LoggedReducers reducers;
    private final Positions positions = new Positions();

    private final Queue<Runnable> posted = new ConcurrentLinkedQueue<>();
    private final AtomicLong postedBytes = new AtomicLong();

    private final FeatureLevel level = new FeatureLevel();
    private final RunLogQueue runs = new RunLogQueue();
    private volatile CompletableFuture<Void> inheritedRuns = runs.applied();
    private final Declarations declarations = new Declarations();
    private volatile Roster roster = Roster.EMPTY;
    private final History history;

    private volatile StandingPlan plan = StandingPlan.getDefaultInstance();
    private volatile Loss loss = new Loss(0, false);

    public Ledger(History history) {
        this.history = history;
        this.books = new Books(history);
        this.reducers = new LoggedReducers(books.shuffles()::contains);
    }

    /** How many transfers are live, but for the entries of the last few milliseconds. It never waits. */
    public long size() {
        return books.size();
    }

    /** A copy. A host that has never joined has an empty book of incarnation 0. */
    public synchronized Book bookOf(int host) {
        catchUp();
        return books.of(host);
    }

    /** A copy, as of the entries that have been entered. */
    public synchronized TransferTable enteredTransfersOf(int host) {
        return books.of(host).transfers();
    }

    /** How many transfers a host has. It never waits. */
    public int sizeOf(int host) {
        return books.sizeOf(host);
    }

    /** The incarnation and machine of the host's last join that has been entered. It never waits. */
    public Optional<Join> holderOf(int host) {
        return books.holderOf(host);
    }

    /** Whether the ledger lacks something that leaders have told this agent is committed. */
    public synchronized boolean hasGoneBack(int host, Join join) {
        return books.isBehind(host, join) || (join.getCommitted() != 0 && !positions.has(join.getCommitted()));
    }

    /** The reducers of the shuffles that have transfers, oldest first. Each batch is made as it is read. */
    public synchronized Iterator<StoredReducers> readers() {
        LongSet shuffles = new LongOpenHashSet(books.shuffles());
        return reducers.snapshot().stream()
                .map(batch -> LoggedReducers.select(batch.get(), shuffles::contains))
                .iterator();
    }

    /** It never waits. */
    public boolean hasRoomForReducers() {
        return reducers.hasRoom();
    }

    /** It may lag behind the entries that have been entered, once {@link #applyRunsOn} has been called. */
    public RunLog runs() {
        return runs.log();
    }

    /** From now on, changes to the log of runs are applied there, and nothing else in the ledger waits for them. */
    public void applyRunsOn(Executor thread) {
        runs.runOn(thread);
    }

    /** Blocks until the log of runs has every entry that has been entered. */
    public void awaitRuns() {
        runs.applied().join();
    }

    /** Blocks until it has those from before this replica's last election. */
    public void awaitInheritedRuns() {
        inheritedRuns.join();
    }

    /** As of the entries that have been entered. */
    public Declarations declarations() {
        return declarations;
    }

    /** As of the entries that have been entered. */
    public Roster roster() {
        return roster;
    }

    /** No host from this number on has a book. It never waits. */
    public int hostsEnd() {
        return books.hostsEnd();
    }

    /** As of the entries that have been entered. It never waits. */
    public Loss loss() {
        return loss;
    }

    /** As of the entries that have been entered. It never waits. */
    public int featureLevel() {
        return level.committed();
    }

    /** The same. */
    public StandingPlan lastPlan() {
        return plan;
    }

    /** See {@link LoggedReducers#recent}. */
    public synchronized LongSet recentReducers(int skipped, int count) {
        return reducers.recent(skipped, count);
    }

    public void post(byte[] entry) {
        posted.add(() -> {
            enter(entry);
            postedBytes.addAndGet(-entry.length);
        });
        if (postedBytes.addAndGet(entry.length) > POSTED_MAX_BYTES) {
            catchUp();
        }
    }

    /** Enters every entry that was posted before this call. An unreadable one throws, now and on every later call. */
    public synchronized void catchUp() {
        for (int left = posted.size(); left > 0; left--) {
            posted.element().run();
            posted.remove();
        }
    }

    private void enter(byte[] bytes) {
        try {
            LedgerEntry entry = LedgerEntry.parseFrom(bytes);
            level.admit(entry.getFormat());
            if (entry.hasPlan()) {
                plan = StandingPlan.parseFrom(entry.getPlan());
            }
            for (Change change : entry.getChangesList()) {
                apply(change);
            }
            if (!entry.getRoster().isEmpty()) {
                roster = roster().with(RosterChange.parseFrom(entry.getRoster()));
            }
            if (entry.getWentBackSeconds() != 0) {
                loss = new Loss(entry.getWentBackSeconds(), true);
            }
            if (entry.getPosition() != 0) {
                positions.apply(entry.getPosition());
                reducers.apply(entry.getReducers());
                reducers.age();
            }
            if (!entry.getRuns().isEmpty()) {
                runs.add(RunLogChange.parseFrom(entry.getRuns()));
            }
            if (!entry.getDeclarations().isEmpty()) {
                declarations.apply(DeclarationsChange.parseFrom(entry.getDeclarations()));
            }
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a committed entry cannot be read", e);
        }
    }

    /**
     * As of the entries that have been posted. It never waits, since every commit would wait with it: the state is copied in its
     * turn, by whoever enters those entries.
     */
    public Snapshot snapshot() {
        CompletableFuture<Snapshot> frozen = new CompletableFuture<>();
        posted.add(() -> frozen.complete(freeze()));
        return out -> {
            if (!frozen.isDone()) {
                catchUp();
            }
            frozen.join().writeTo(out);
        };
    }

    /** Copies no transfer: the books share their pages with the snapshot. */
    private Snapshot freeze() {
        Map<Integer, Book> frozenBooks = books.snapshot();
        List<Supplier<StoredReducers>> frozenReducers = reducers.snapshot();
        CompletableFuture<SavedLog> frozenRuns = runs.snapshot();
        DeclarationsChange declared = DeclarationsChange.newBuilder()
                .addAllDeclarations(declarations.all())
                .build();
        SnapshotHeader header = SnapshotHeader.newBuilder()
                .setFormat(level.ofSnapshots())
                .setPlan(plan.toByteString())
                .setBooks(frozenBooks.size())
                .setReducerBatches(frozenReducers.size())
                .setRoster(roster.since(0).toByteString())
                .addAllPositions(positions.snapshot())
                .setWentBackSeconds(loss.atSeconds())
                .setRecovering(loss.recovering())
                .build();
        return out -> {
            header.toBuilder()
                    .setRuns(frozenRuns.join().toByteString())
                    .setDeclarations(declared.toByteString())
                    .build()
                    .writeDelimitedTo(out);
            BatchWriter writer = new BatchWriter(BatchWriter.Form.PACKED_EXACTLY);
            for (Map.Entry<Integer, Book> book : frozenBooks.entrySet()) {
                book.getValue().toStored(book.getKey(), writer).writeDelimitedTo(out);
            }
            for (Supplier<StoredReducers> batch : frozenReducers) {
                batch.get().writeDelimitedTo(out);
            }
        };
    }

    public synchronized void restore(InputStream in) throws IOException {
        catchUp();
        CodedInputStream messages = CodedInputStream.newInstance(in);
        SnapshotStart start = SnapshotStart.read(messages);
        SnapshotHeader header = start.header();
        level.admit(header.getFormat());
        plan = StandingPlan.parseFrom(header.getPlan());
        runs.restore(start.runs());
        declarations.restore(DeclarationsChange.parseFrom(header.getDeclarations()));
        roster = Roster.EMPTY.with(RosterChange.parseFrom(header.getRoster()));
        loss = new Loss(header.getWentBackSeconds(), header.getRecovering());
        positions.restore(header.getPositionsList());
        books.restore(messages, header.getBooks());
        reducers.restore(messages, header.getReducerBatches());
    }

    /** Writes down what a new leader starts from, before any agent can have told it anything. */
    public void recordKnown(long term) {
        catchUp();
        inheritedRuns = runs.applied();
        if (history.isKept()) {
            history.record("leader_knows", "term", term, "books", describe());
        }
    }

    /** Every transfer with its destinations, as histories have them. */
    public synchronized List<Map<String, Object>> describe() {
        catchUp();
        return Product.describe(books.snapshot(), reducers.snapshot());
    }

    private void apply(Change change) throws InvalidProtocolBufferException {
        if (change.hasComplete()) {
            loss = new Loss(loss.atSeconds(), false);
        } else if (change.hasJoined() && hasGoneBack(change.getHost(), Join.parseFrom(change.getJoin()))) {
            loss = new Loss(change.getAtSeconds(), true);
        }
        books.apply(change);
    }
}
