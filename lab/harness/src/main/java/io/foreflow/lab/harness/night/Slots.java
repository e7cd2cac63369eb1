package io.foreflow.lab.harness.night;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/** One host's map slots or reduce slots, first come first served. */
final class Slots {
    /** A job's map or reducer. */
    record Task(int job, int index) {}

    private final int count;
    private final Deque<Task> waiting = new ArrayDeque<>();
    private final List<Task> running = new ArrayList<>();

    Slots(int count) {
        this.count = count;
    }

    void add(Task task) {
        waiting.add(task);
    }

    /** Starts as many waiting tasks as there is room for. */
    void fill(Consumer<Task> start) {
        while (running.size() < count && !waiting.isEmpty()) {
            Task task = waiting.remove();
            running.add(task);
            start.accept(task);
        }
    }

    /** Returns false if the task was not running, as when its job has failed. */
    boolean finish(Task task) {
        return running.remove(task);
    }

    /** Puts the running tasks back at the head of the queue, and returns how many there were. */
    int interrupt() {
        int interrupted = running.size();
        while (!running.isEmpty()) {
            waiting.addFirst(running.remove(running.size() - 1));
        }
        return interrupted;
    }

    void drop(int job) {
        waiting.removeIf(task -> task.job() == job);
        running.removeIf(task -> task.job() == job);
    }

    List<Task> all() {
        List<Task> all = new ArrayList<>(running);
        all.addAll(waiting);
        return all;
    }
}
