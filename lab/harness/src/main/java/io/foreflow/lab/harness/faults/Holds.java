package io.foreflow.lab.harness.faults;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the faults that hold each thing, so that where they overlap the last one to end is the one that frees it. */
final class Holds<T> {
    private final Map<T, Integer> counts = new HashMap<>();

    synchronized void take(Collection<T> things) {
        things.forEach(thing -> counts.merge(thing, 1, Integer::sum));
    }

    /** Returns those that are now free. */
    synchronized List<T> release(Collection<T> things) {
        return things.stream()
                .filter(thing -> counts.compute(thing, (key, count) -> count == 1 ? null : count - 1) == null)
                .toList();
    }

    synchronized boolean has(T thing) {
        return counts.containsKey(thing);
    }
}
