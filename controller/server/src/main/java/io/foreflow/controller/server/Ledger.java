package io.foreflow.controller.server;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.foreflow.common.history.History;
import io.foreflow.common.model.Epoch;
import io.foreflow.controller.planner.jobs.RunLog;
import io.foreflow.controller.raft.StateMachine.Snapshot;
import io.foreflow.controller.roster.RosterLog;
import io.foreflow.protocol.Packing;
import io.foreflow.protocol.TransferTable;
import io.foreflow.wire.Change;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Join;
import io.foreflow.wire.LedgerEntry;
import io.foreflow.wire.Report;
import io.foreflow.wire.RunLogChange;
import io.foreflow.wire.SnapshotHeader;
import io.foreflow.wire.StoredBook;
import io.foreflow.wire.Transfers;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state: every acknowledged transfer that has not ended, and the recent runs of jobs. It changes only by committed entries.
 *
 * <p>Decoding a storm takes as long as committing it, and an acknowledgement needs only the commit. So entries are
 * posted at once and entered later, by {@link #catchUp} or by whoever next reads a book.
 */
public final class Ledger {
    static final int SNAPSHOT_FORMAT = 1;

    /** Entries of format 1 differ only in that they hold no packed transfers. */
    static final int ENTRY_FORMAT = 2;

    /** Beyond this the log's thread enters them itself, which slows commits and so admission. */
    private static final long POSTED_MAX_BYTES = 16L << 20;

    /**
     * What one host's current incarnation has announced.
     *
     * @param opened the epoch in the join that opened it
     */
    public record Book(long incarnation, Epoch opened, TransferTable transfers) {
        Book copy() {
            return new Book(incarnation, opened, transfers.copy());
        }
    }

    /**
     * The last time that an agent showed the ledger to have gone back.
     *
     * @param atSeconds since 1970, or 0 if none has
     * @param recovering whether no leader has finished a {@link RollCall} since
     */
    public record Loss(long atSeconds, boolean recovering) {}

    /** Guarded by this. */
    private final Map<Integer, Book> books = new HashMap<>();

    private final Queue<byte[]> posted = new ConcurrentLinkedQueue<>();
    private final AtomicLong postedBytes = new AtomicLong();
    private final AtomicLong live = new AtomicLong();
    private final RunLog runs = new RunLog();
    private final RosterLog roster = new RosterLog();
    private final History history;
    private volatile int hostsEnd;
    private volatile Loss loss = new Loss(0, false);

    Ledger(History history) {
        this.history = history;
    }

    /** How many transfers are live, but for the entries of the last few milliseconds. It never waits. */
    public long size() {
        return live.get();
    }

    /** A copy. A host that has never joined has an empty book of incarnation 0. */
    public synchronized Book bookOf(int host) {
        catchUp();
        Book book = books.get(host);
        return book == null ? new Book(0, Epoch.NONE, new TransferTable()) : book.copy();
    }

    /** As of the entries that have been entered. */
    public RunLog runs() {
        return runs;
    }

    /** As of the entries that have been entered. */
    public RosterLog roster() {
        return roster;
    }

    /** No host from this number on has a book. It never waits. */
    int hostsEnd() {
        return hostsEnd;
    }

    /** As of the entries that have been entered. It never waits. */
    public Loss loss() {
        return loss;
    }

    long postedBytes() {
        return postedBytes.get();
    }

    void post(byte[] entry) {
        posted.add(entry);
        if (postedBytes.addAndGet(entry.length) > POSTED_MAX_BYTES) {
            catchUp();
        }
    }

    /** Enters every entry that was posted before this call. An unreadable one throws, now and on every later call. */
    synchronized void catchUp() {
        for (int left = posted.size(); left > 0; left--) {
            enter(posted.element());
            postedBytes.addAndGet(-posted.remove().length);
        }
    }

    private void enter(byte[] bytes) {
        try {
            LedgerEntry entry = LedgerEntry.parseFrom(bytes);
            requireKnown(entry.getFormat(), ENTRY_FORMAT);
            for (Change change : entry.getChangesList()) {
                apply(change);
            }
            roster.apply(entry.getRoster());
            if (!entry.getRuns().isEmpty()) {
                runs.apply(RunLogChange.parseFrom(entry.getRuns()));
            }
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a committed entry cannot be read", e);
        }
    }

    /** Copies no transfer: the books share their pages with the snapshot. */
    Snapshot snapshot() {
        Map<Integer, Book> frozen = copyBooks();
        RunLogChange frozenRuns = runs.snapshot();
        ByteString frozenRoster = roster.snapshot();
        Loss frozenLoss = loss;
        return out -> write(frozen, frozenRuns, frozenRoster, frozenLoss, out);
    }

    synchronized void restore(InputStream in) throws IOException {
        catchUp();
        // Not parseDelimitedFrom, which takes a message that is cut off between two fields for a whole one.
        CodedInputStream messages = CodedInputStream.newInstance(in);
        SnapshotHeader header = SnapshotHeader.parseFrom(messages.readByteArray());
        requireKnown(header.getFormat(), SNAPSHOT_FORMAT);
        runs.restore(RunLogChange.parseFrom(header.getRuns()));
        roster.restore(header.getRoster());
        loss = new Loss(header.getWentBackSeconds(), header.getRecovering());
        books.clear();
        live.set(0);
        for (int i = 0; i < header.getBooks(); i++) {
            StoredBook stored = StoredBook.parseFrom(messages.readByteArray());
            TransferTable transfers = new TransferTable();
            addAll(transfers, stored.getTransfersList());
            transfers.skipTo(stored.getNextSequence());
            Epoch opened = new Epoch(stored.getOpenedTerm(), stored.getOpenedSequence());
            open(stored.getHost(), new Book(stored.getIncarnation(), opened, transfers));
            live.addAndGet(transfers.size());
        }
    }

    /** Writes down what a new leader starts from, before any agent can have told it anything. */
    void recordKnown(long term) {
        catchUp();
        if (history.isKept()) {
            List<Map<String, Object>> known = copyBooks().entrySet().stream()
                    .map(book -> describe(book.getKey(), book.getValue()))
                    .toList();
            history.record("leader_knows", "term", term, "books", known);
        }
    }

    private void apply(Change change) throws InvalidProtocolBufferException {
        int host = change.getHost();
        Book book = books.get(host);
        Join join = Join.parseFrom(change.getJoin());
        if (showsLoss(join, book)) {
            loss = new Loss(change.getAtSeconds(), true);
        }
        if (change.hasComplete()) {
            loss = new Loss(loss.atSeconds(), false);
        } else if (book == null || book.incarnation() != change.getIncarnation()) {
            if (change.hasJoined()) {
                Epoch opened = new Epoch(join.getTerm(), join.getSequence());
                open(host, new Book(change.getIncarnation(), opened, new TransferTable()));
                if (book != null) {
                    cancel(host, book, "agent_restarted");
                }
            }
        } else if (change.hasSilent()) {
            cancel(host, book, "agent_silent");
        } else if (change.hasReport()) {
            apply(Report.parseFrom(change.getReport()), book.transfers());
        }
    }

    /** A book that was opened after the agent last resumed has cancelled that agent's, which is no loss. */
    private static boolean showsLoss(Join join, @Nullable Book book) {
        if (book == null) {
            return join.getAcknowledgedEnd() > 0;
        }
        long taken =
                book.incarnation() == join.getIncarnation() ? book.transfers().nextSequence() : 0;
        return taken < join.getAcknowledgedEnd()
                && !new Epoch(join.getResumedTerm(), join.getResumedSequence()).isOlderThan(book.opened());
    }

    private void open(int host, Book book) {
        books.put(host, book);
        hostsEnd = Math.max(hostsEnd(), host + 1);
    }

    private void apply(Report report, TransferTable transfers) throws InvalidProtocolBufferException {
        int before = transfers.size();
        addAll(transfers, report.getTransfersList());
        for (Endings endings : report.getEndingsList()) {
            transfers.remove(endings.getSequenceCount(), endings::getSequence);
        }
        live.addAndGet(transfers.size() - before);
    }

    private void cancel(int host, Book book, String cause) {
        TransferTable transfers = book.transfers();
        if (history.isKept() && transfers.size() > 0) {
            history.record("cancelled", "cause", cause, "book", describe(host, book));
        }
        live.addAndGet(-transfers.size());
        transfers.removeBelow(transfers.nextSequence());
    }

    private synchronized Map<Integer, Book> copyBooks() {
        catchUp();
        Map<Integer, Book> copies = new TreeMap<>();
        books.forEach((host, book) -> copies.put(host, book.copy()));
        return copies;
    }

    private static Map<String, Object> describe(int host, Book book) {
        Object sequences = book.transfers().runsBelow(Long.MAX_VALUE).pairs();
        return Map.of("host", host, "incarnation", book.incarnation(), "sequences", sequences);
    }

    private static void addAll(TransferTable transfers, List<ByteString> batches)
            throws InvalidProtocolBufferException {
        for (ByteString batch : batches) {
            transfers.add(Packing.unpack(Transfers.parseFrom(batch)));
        }
    }

    private static void write(
            Map<Integer, Book> frozen, RunLogChange runs, ByteString roster, Loss loss, OutputStream out)
            throws IOException {
        SnapshotHeader.newBuilder()
                .setFormat(SNAPSHOT_FORMAT)
                .setBooks(frozen.size())
                .setRuns(runs.toByteString())
                .setRoster(roster)
                .setWentBackSeconds(loss.atSeconds())
                .setRecovering(loss.recovering())
                .build()
                .writeDelimitedTo(out);
        for (Map.Entry<Integer, Book> entry : frozen.entrySet()) {
            Book book = entry.getValue();
            StoredBook.Builder stored = StoredBook.newBuilder()
                    .setHost(entry.getKey())
                    .setIncarnation(book.incarnation())
                    .setOpenedTerm(book.opened().term())
                    .setOpenedSequence(book.opened().sequence())
                    .setNextSequence(book.transfers().nextSequence());
            book.transfers().all().forEach(batch -> stored.addTransfers(batch.toByteString()));
            stored.build().writeDelimitedTo(out);
        }
    }

    private static void requireKnown(int format, int newest) {
        if (format < 1 || format > newest) {
            throw new IllegalStateException("the stored state has format " + format + ", and this version reads up to "
                    + newest + "; run the version that wrote it");
        }
    }
}
