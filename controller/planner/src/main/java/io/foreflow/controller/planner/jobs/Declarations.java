package io.foreflow.controller.planner.jobs;

import com.google.protobuf.ByteString;
import io.foreflow.wire.Declaration;
import io.foreflow.wire.DeclarationsChange;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The latest statement of each kind about each task or application. The same statements give the same content, however often and
 * in whatever order they are applied. Safe from any thread.
 */
public final class Declarations {
    /** A DAG states its tasks at each run, so this keeps those of a weekly one. */
    public static final Duration KEPT = Duration.ofDays(8);

    /** Beyond this, the oldest are dropped. */
    private static final long STORED_MAX_BYTES = 16 << 20;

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

    private record Built(long version, TaskGraph graph) {}

    private final Map<Key, Declaration> byKey = new ConcurrentHashMap<>();
    private final NavigableSet<Declaration> byAge = new TreeSet<>(BY_AGE);
    private long storedBytes;
    private volatile long version;

    /** Not this object's lock, for which the replicated log must not wait long. */
    private final Object building = new Object();

    private Built built = new Built(0, TaskGraph.EMPTY);

    public synchronized void apply(DeclarationsChange change) {
        for (Declaration declaration : change.getDeclarationsList()) {
            if (isNews(declaration)) {
                Declaration replaced = byKey.put(new Key(declaration), declaration);
                if (replaced != null) {
                    drop(replaced);
                }
                byAge.add(declaration);
                storedBytes += declaration.getSerializedSize();
            }
        }
        while (storedBytes > STORED_MAX_BYTES || hasOlderThan(change.getKeepFromMillis())) {
            drop(byAge.first());
        }
        version++;
    }

    public synchronized void drop(Declaration declaration) {
        if (byAge.remove(declaration)) {
            byKey.remove(new Key(declaration), declaration);
            storedBytes -= declaration.getSerializedSize();
            version++;
        }
    }

    /** Whether it would replace what is held. It never waits. */
    public boolean isNews(Declaration declaration) {
        Declaration held = byKey.get(new Key(declaration));
        return held == null || BY_AGE.compare(declaration, held) > 0;
    }

    /** It never waits. */
    Optional<Declaration> find(String subject, Declaration.Kind kind) {
        return Optional.ofNullable(byKey.get(new Key(subject, kind.getNumber())));
    }

    /** It never waits. */
    boolean isEmpty() {
        return byKey.isEmpty();
    }

    public synchronized boolean hasOlderThan(long millis) {
        return !byAge.isEmpty() && byAge.first().getAtMillis() < millis;
    }

    /** The oldest first. */
    public synchronized List<Declaration> all() {
        return List.copyOf(byAge);
    }

    public synchronized void restore(DeclarationsChange snapshot) {
        all().forEach(this::drop);
        apply(snapshot);
    }

    /** It is built again after each change, which takes a pass over all that is stored. */
    TaskGraph graph() {
        synchronized (building) {
            long now = version;
            if (built.version != now) {
                built = new Built(now, new TaskGraph(all()));
            }
            return built.graph;
        }
    }
}
