package io.foreflow.lab.simulator.flow;

import java.util.Arrays;
import java.util.function.Consumer;

/** The flows on one resource, in no useful order. Resources extend it, because each hop through memory costs. */
abstract class FlowList {
    Flow[] items = new Flow[4];
    int size;

    /** The action must not open, move or close flows. */
    public final void forEachFlow(Consumer<Flow> action) {
        for (int i = 0; i < size; i++) {
            action.accept(items[i]);
        }
    }

    final void add(Flow flow) {
        if (size == items.length) {
            items = Arrays.copyOf(items, 2 * size);
        }
        items[size++] = flow;
    }

    final void remove(Flow flow) {
        int position = size - 1;
        while (items[position] != flow) {
            position--;
        }
        items[position] = items[--size];
    }
}
