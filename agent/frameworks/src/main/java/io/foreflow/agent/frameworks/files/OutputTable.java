package io.foreflow.agent.frameworks.files;

import io.foreflow.common.plan.Observer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Pairs indexes with data files, in whatever order they come and go, and tells the observer of each output while it has
 * both. The event loop owns it.
 *
 * @param <K> names an output
 */
public final class OutputTable<K> {
    public interface Factory<K> {
        IndexedOutput make(K key, Part.Index index, Part.Data data);
    }

    private static final class Entry {
        Part.@Nullable Index index;
        Part.@Nullable Data data;

        @Nullable
        IndexedOutput output;
    }

    private final Function<K, String> applicationOf;
    private final Factory<K> factory;
    private final Quota quota;
    private final Observer observer;
    private final Map<K, Entry> entries = new ConcurrentHashMap<>();
    private int outputs;

    public OutputTable(Function<K, String> applicationOf, Factory<K> factory, Quota quota, Observer observer) {
        this.applicationOf = applicationOf;
        this.factory = factory;
        this.quota = quota;
        this.observer = observer;
    }

    public @Nullable IndexedOutput get(K key) {
        Entry entry = entries.get(key);
        return entry == null ? null : entry.output;
    }

    public boolean has(K key, Part.Kind kind) {
        Entry entry = entries.get(key);
        return entry != null && (kind == Part.Kind.INDEX ? entry.index : entry.data) != null;
    }

    /** Whether a file of this output would be taken, and so is worth reading. Any thread may ask. */
    public boolean admits(K key) {
        return entries.containsKey(key) || quota.hasRoom(applicationOf.apply(key));
    }

    /** How many have both their files. */
    public int size() {
        return outputs;
    }

    /** Does nothing if it has that file already, or if the application has no room. */
    public void add(K key, Part part) {
        String application = applicationOf.apply(key);
        Entry entry = entries.get(key);
        if (entry == null) {
            if (!quota.hasRoom(application)) {
                return;
            }
            entry = new Entry();
            entries.put(key, entry);
            quota.charge(application, 1, 0);
        } else if (!quota.hasRoomForShuffle(application)) {
            quota.limits().add(application, Limit.MAP_OUTPUTS);
            return;
        }
        if (part instanceof Part.Index index && entry.index == null) {
            entry.index = index;
            quota.charge(application, 0, index.offsets().keptCount());
        } else if (part instanceof Part.Data data && entry.data == null) {
            entry.data = data;
        }
        if (entry.output == null && entry.index != null && entry.data != null) {
            entry.output = factory.make(key, entry.index, entry.data);
            outputs++;
            quota.countIn(application, entry.output.shuffle().key(), 1);
            observer.outputWritten(entry.output, System.nanoTime());
        }
    }

    public void remove(K key, Part.Kind kind) {
        Entry entry = entries.get(key);
        if (entry == null || !has(key, kind)) {
            return;
        }
        if (kind == Part.Kind.DATA) {
            entry.data = null;
        } else if (entry.index != null) {
            quota.charge(applicationOf.apply(key), 0, -entry.index.offsets().keptCount());
            entry.index = null;
        }
        if (entry.output != null) {
            IndexedOutput output = entry.output;
            entry.output = null;
            outputs--;
            quota.countIn(applicationOf.apply(key), output.shuffle().key(), -1);
            observer.outputRemoved(output, System.nanoTime());
        } else {
            entries.remove(key);
            quota.charge(applicationOf.apply(key), -1, 0);
        }
    }

    public void clear() {
        for (K key : List.copyOf(entries.keySet())) {
            remove(key, Part.Kind.INDEX);
            remove(key, Part.Kind.DATA);
        }
    }
}
