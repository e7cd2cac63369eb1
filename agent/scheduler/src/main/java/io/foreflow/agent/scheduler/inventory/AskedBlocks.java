package io.foreflow.agent.scheduler.inventory;

import io.foreflow.agent.scheduler.fetch.Read;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One file's fetches that have been requested and have not ended, by partition. There may be tens of thousands. */
final class AskedBlocks {
    /** The fetches that cover each partition from a key up to the next key. */
    private final NavigableMap<Integer, Set<Read>> stretches = new TreeMap<>();

    void add(Read read) {
        cutAt(read.firstPartition);
        cutAt(read.endPartition);
        stretches.subMap(read.firstPartition, read.endPartition).values().forEach(reads -> reads.add(read));
    }

    void remove(Read read) {
        stretches.subMap(read.firstPartition, read.endPartition).values().forEach(reads -> reads.remove(read));
        joinAt(read.endPartition);
        joinAt(read.firstPartition);
    }

    boolean includes(int partition) {
        return !at(partition).isEmpty();
    }

    int next(int from) {
        // Neighbouring stretches differ, so one with no fetch is followed by one with some.
        return includes(from) ? from : Objects.requireNonNullElse(stretches.higherKey(from), LocalOutput.NONE);
    }

    boolean isEmpty() {
        return stretches.isEmpty();
    }

    /** Visits the fetches that cover any of these partitions, some perhaps more than once. */
    void forEachIn(int first, int end, Consumer<Read> action) {
        at(first).forEach(action);
        stretches.subMap(first, false, end, false).values().forEach(reads -> reads.forEach(action));
    }

    private Set<Read> at(int partition) {
        Map.Entry<Integer, Set<Read>> stretch = stretches.floorEntry(partition);
        return stretch == null ? Set.of() : stretch.getValue();
    }

    private void cutAt(int partition) {
        if (!stretches.containsKey(partition)) {
            Set<Read> reads = new ReferenceLinkedOpenHashSet<>(1);
            reads.addAll(at(partition));
            stretches.put(partition, reads);
        }
    }

    private void joinAt(int partition) {
        stretches.remove(partition, at(partition - 1));
    }
}
