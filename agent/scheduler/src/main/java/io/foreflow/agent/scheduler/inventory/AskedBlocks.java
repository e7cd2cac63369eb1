package io.foreflow.agent.scheduler.inventory;

import io.foreflow.agent.scheduler.fetch.Read;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One file's fetches that have been requested and have not ended, by partition. There may be tens of thousands. */
final class AskedBlocks {
    /** The fetches that cover each partition from a key up to the next key. */
    private final NavigableMap<Integer, Set<Read>> stretches = new TreeMap<>();

    private final BitSet partitions = new BitSet(0);

    void add(Read read) {
        partitions.set(read.firstPartition, read.endPartition);
        cutAt(read.firstPartition);
        cutAt(read.endPartition);
        stretches.subMap(read.firstPartition, read.endPartition).values().forEach(reads -> reads.add(read));
    }

    void remove(Read read) {
        stretches.subMap(read.firstPartition, read.endPartition).forEach((first, reads) -> {
            reads.remove(read);
            if (reads.isEmpty()) {
                partitions.clear(first, stretches.higherKey(first));
            }
        });
        joinAt(read.endPartition);
        joinAt(read.firstPartition);
    }

    boolean includes(int partition) {
        return partitions.get(partition);
    }

    int next(int from) {
        return partitions.nextSetBit(from);
    }

    boolean isEmpty() {
        return partitions.isEmpty();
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
