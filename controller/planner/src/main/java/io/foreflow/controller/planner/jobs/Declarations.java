package io.foreflow.controller.planner.jobs;

import com.google.protobuf.ByteString;
import io.foreflow.wire.Declaration;
import io.foreflow.wire.Declaration.Kind;
import io.foreflow.wire.DeclarationsChange;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest statement of each kind about each task or application. The same statements give the same content, however often and
 * in whatever order they are applied. Events' statements and operators' priorities each have their own room, and a leader asks
 * for that before it stores one. Safe from any thread.
 */
public final class Declarations {
    private static final Logger LOG = LoggerFactory.getLogger(Declarations.class);

    /** A DAG states its tasks at each run, so this keeps those of a weekly one. */
    public static final Duration KEPT = Duration.ofDays(8);

    /** For events, on the largest heap. */
    private static final long ROOM_MAX_BYTES = 400 << 20;

    /** Of that, for the statements themselves, which even the replica with the smallest heap must hold. */
    private static final long STATEMENTS_MAX_BYTES = 160 << 20;

    /** A leader of 0.4.0 refuses no event, and keeps so many bytes as encoded. Only its events can pass both limits, and go. */
    private static final long UNCHECKED_MAX_BYTES = 16 << 20;

    /** A graph of so many statements is built in about a tenth of a second. */
    private static final int QUICK_STATEMENTS = 20_000;

    private static final int PRIORITIES_MAX = 20_000;

    private static final Set<Kind> OF_EACH_RUN = Set.of(Kind.SUBMITTED_BY, Kind.INDEX_STARTED, Kind.INDEX_ENDED);

    private static final Comparator<Declaration> BY_AGE = Comparator.comparingLong(Declaration::getAtMillis)
            .thenComparing(Declaration::getSubject)
            .thenComparingInt(Declaration::getKindValue)
            .thenComparing(Declaration::toByteString, ByteString.unsignedLexicographicalComparator());

    /** The kind is a number, so that those of a later release are kept apart. */
    private record Key(String subject, int kind) {
        Key(Declaration declaration) {
            this(declaration.getSubject(), declaration.getKindValue());
        }
    }

    private record Built(long version, TaskGraph graph, boolean isWhole) {}

    private final long roomBytes;
    private final Map<Key, Declaration> byKey = new ConcurrentHashMap<>();
    private final NavigableSet<Declaration> priorities = new TreeSet<>(BY_AGE);
    private final NavigableSet<Declaration> ofEvents = new TreeSet<>(BY_AGE);

    // These three are of events alone.
    private final DeclaredHeap heap = new DeclaredHeap();
    private long encodedBytes;
    private final AtomicLong version = new AtomicLong();

    /** Not this object's lock, for which the replicated log must not wait long. */
    private final Object building = new Object();

    private volatile boolean isGraphRenewedApart;
    private volatile Built built = new Built(0, TaskGraph.EMPTY, true);

    /** Events get an eighth of the heap. */
    public Declarations() {
        this(Math.min(ROOM_MAX_BYTES, Runtime.getRuntime().maxMemory() / 8));
    }

    /** The room says what it takes as a leader, and what its graph holds. It has no bearing on what a change does. */
    public Declarations(long roomBytes) {
        this.roomBytes = roomBytes;
    }

    /** The heap that these take while they wait to be stored. */
    public static long heapBytesOf(Collection<Declaration> declarations) {
        return declarations.stream().mapToLong(DeclaredHeap::bytesOf).sum();
    }

    public synchronized void apply(DeclarationsChange change) {
        change.getSpentList().forEach(this::drop);
        for (Declaration declaration : change.getDeclarationsList()) {
            if (isNews(declaration)) {
                add(declaration);
            }
        }
        while (hasEventsBefore(change.getKeepFromMillis())
                || (heap.ownBytes() > STATEMENTS_MAX_BYTES * 5 / 4 && encodedBytes > UNCHECKED_MAX_BYTES)) {
            drop(ofEvents.first());
        }
    }

    private void add(Declaration declaration) {
        Declaration replaced = byKey.put(new Key(declaration), declaration);
        if (declaration.getKind() == Kind.PRIORITY) {
            priorities.add(declaration);
        } else {
            ofEvents.add(declaration);
            heap.add(declaration);
            encodedBytes += declaration.getSerializedSize();
            version.incrementAndGet();
        }
        if (replaced != null) {
            drop(replaced);
        }
    }

    private void drop(Declaration declaration) {
        byKey.remove(new Key(declaration), declaration);
        if (!priorities.remove(declaration) && ofEvents.remove(declaration)) {
            heap.remove(declaration);
            encodedBytes -= declaration.getSerializedSize();
            version.incrementAndGet();
        }
    }

    /** Whether it would replace what is held. It never waits. */
    public boolean isNews(Declaration declaration) {
        Declaration held = byKey.get(new Key(declaration));
        return held == null || BY_AGE.compare(declaration, held) > 0;
    }

    /** Whether events' statements fit. Those that take no more than the ones that they replace always do, and so do first ones about stored tasks. */
    public boolean hasRoomForEvents(Collection<Declaration> declarations) {
        Map<Key, Declaration> news = new HashMap<>();
        declarations.stream()
                .filter(this::isNews)
                .forEach(each -> news.merge(new Key(each), each, BinaryOperator.maxBy(BY_AGE)));
        List<Declaration> replaced =
                news.keySet().stream().map(byKey::get).filter(Objects::nonNull).toList();
        long ownGrowthBytes = heapBytesOf(news.values()) - heapBytesOf(replaced);
        synchronized (this) {
            long newTasksBytes = heap.newTasksBytes(news.values());
            long growthBytes = ownGrowthBytes + (newTasksBytes > 0 ? newTasksBytes : -firstAboutTasksBytes(news));
            return (growthBytes <= 0 || heap.bytes() + growthBytes <= roomBytes)
                    && (ownGrowthBytes <= 0 || heap.ownBytes() + ownGrowthBytes <= STATEMENTS_MAX_BYTES);
        }
    }

    /** A task has only a few kinds of statement, but any number of applications and indexes. */
    private long firstAboutTasksBytes(Map<Key, Declaration> news) {
        return heapBytesOf(news.values().stream()
                .filter(each -> !byKey.containsKey(new Key(each)) && !OF_EACH_RUN.contains(each.getKind()))
                .toList());
    }

    public synchronized boolean hasRoomForPriority(Declaration priority) {
        return priorities.size() < PRIORITIES_MAX || byKey.containsKey(new Key(priority));
    }

    /** It never waits. */
    Optional<Declaration> find(String subject, Kind kind) {
        return Optional.ofNullable(byKey.get(new Key(subject, kind.getNumber())));
    }

    /** It never waits. */
    boolean isEmpty() {
        return byKey.isEmpty();
    }

    public synchronized boolean hasEventsBefore(long millis) {
        return !ofEvents.isEmpty() && ofEvents.first().getAtMillis() < millis;
    }

    public synchronized OptionalLong oldestEventMillis() {
        return ofEvents.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(ofEvents.first().getAtMillis());
    }

    public synchronized OptionalLong newestEventMillisBefore(long millis) {
        Declaration newest =
                ofEvents.lower(Declaration.newBuilder().setAtMillis(millis).build());
        return newest == null ? OptionalLong.empty() : OptionalLong.of(newest.getAtMillis());
    }

    synchronized List<Declaration> priorities() {
        return List.copyOf(priorities);
    }

    /** Those of events, the oldest first, and then the priorities. */
    public synchronized List<Declaration> all() {
        return Stream.concat(ofEvents.stream(), priorities.stream()).toList();
    }

    public synchronized void restore(DeclarationsChange snapshot) {
        all().forEach(this::drop);
        apply(snapshot);
    }

    /** From now on a large graph follows events only by {@link #renewGraph}, so that no forecast waits for one. */
    public void renewGraphApart() {
        isGraphRenewedApart = true;
    }

    /** If an event has come since the last time, it takes a pass over all that is stored. */
    public void renewGraph() {
        synchronized (building) {
            if (built.version != version.get()) {
                built = build();
            }
        }
    }

    TaskGraph graph() {
        if (!isGraphRenewedApart || byKey.size() < QUICK_STATEMENTS) {
            renewGraph();
        }
        return built.graph;
    }

    /** A leader with a larger heap, or of 0.4.0, may have stored more than this replica has room for. */
    private Built build() {
        long nowVersion;
        List<Declaration> stored;
        boolean isWhole;
        synchronized (this) {
            nowVersion = version.get();
            stored = List.copyOf(ofEvents);
            isWhole = heap.bytes() <= roomBytes;
        }
        int first = isWhole ? 0 : countTooOldToFit(stored);
        if (!isWhole && built.isWhole) {
            LOG.warn(
                    "The stored OpenLineage events need over {} MB, which is their share of this controller's heap. Those up to"
                            + " {} stay stored, but it leaves them out of the order and of `dag`. Give it more memory",
                    roomBytes >> 20,
                    Instant.ofEpochMilli(stored.get(first - 1).getAtMillis()));
        }
        return new Built(nowVersion, new TaskGraph(stored.subList(first, stored.size())), isWhole);
    }

    private int countTooOldToFit(List<Declaration> stored) {
        DeclaredHeap newest = new DeclaredHeap();
        int place = stored.size();
        while (newest.bytes() <= roomBytes) {
            newest.add(stored.get(--place));
        }
        // An event's statements have one date, and part of a DAG would give wrong chains.
        long tooOldMillis = stored.get(place).getAtMillis();
        return Search.countWhile(stored.size(), each -> stored.get(each).getAtMillis() <= tooOldMillis);
    }
}
