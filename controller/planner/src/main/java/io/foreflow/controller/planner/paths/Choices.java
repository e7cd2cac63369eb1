package io.foreflow.controller.planner.paths;

import io.foreflow.wire.Assignments;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.function.BiConsumer;

/** The paths that the leader has chosen for single transfers, and has yet to tell their hosts. */
public final class Choices {
    private final Int2ObjectMap<Assignments.Builder> unsent = new Int2ObjectLinkedOpenHashMap<>();

    void add(int host, long sequence, int label) {
        unsent.computeIfAbsent(host, key -> Assignments.newBuilder())
                .addSequence(sequence)
                .addLabel(label);
    }

    public void forget(int host) {
        unsent.remove(host);
    }

    void send(BiConsumer<Integer, Assignments> assigner) {
        unsent.forEach((host, rows) -> assigner.accept(host, rows.build()));
        unsent.clear();
    }
}
