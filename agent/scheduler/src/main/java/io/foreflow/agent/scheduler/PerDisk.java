package io.foreflow.agent.scheduler;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** One of something for each of a host's disks, made when the disk is first named. */
final class PerDisk<T> {
    private final List<T> all = new ArrayList<>();
    private final IntFunction<T> maker;

    PerDisk(IntFunction<T> maker) {
        this.maker = maker;
    }

    T of(int disk) {
        while (all.size() <= disk) {
            all.add(maker.apply(all.size()));
        }
        return all.get(disk);
    }

    /** By disk. It grows as disks are named. */
    List<T> all() {
        return all;
    }
}
