package io.foreflow.lab.simulator.jobs;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;

/** One host's slots for one kind of task, first come first served. */
final class SimulatedSlots<T extends Task> {
    private final int count;
    private final Queue<T> waiting = new ArrayDeque<>(0);
    private final List<T> running = new ArrayList<>(0);
    private boolean frozen;

    SimulatedSlots(int count) {
        this.count = count;
    }

    void submit(T task) {
        waiting.add(task);
        fill();
    }

    void release(T task) {
        running.remove(task);
        fill();
    }

    /** Stops and forgets these tasks, running or waiting. */
    void cancel(Predicate<T> which) {
        waiting.removeIf(which);
        running.stream().filter(which).forEach(Task::stop);
        running.removeIf(which);
        fill();
    }

    List<T> running() {
        return running;
    }

    void setFrozen(boolean nowFrozen) {
        frozen = nowFrozen;
        running.forEach(task -> task.setFrozen(nowFrozen));
        fill();
    }

    private void fill() {
        while (!frozen && running.size() < count && !waiting.isEmpty()) {
            T task = waiting.remove();
            running.add(task);
            task.begin();
        }
    }
}
