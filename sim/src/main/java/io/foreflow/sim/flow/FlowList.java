package io.foreflow.sim.flow;

import java.util.Arrays;

/** The flows on one resource, in no useful order. The inner loops read the array directly. */
final class FlowList {
    Flow[] items = new Flow[4];
    int size;

    void add(Flow flow) {
        if (size == items.length) {
            items = Arrays.copyOf(items, 2 * size);
        }
        items[size++] = flow;
    }

    void remove(Flow flow) {
        int position = size - 1;
        while (items[position] != flow) {
            position--;
        }
        items[position] = items[--size];
    }
}
