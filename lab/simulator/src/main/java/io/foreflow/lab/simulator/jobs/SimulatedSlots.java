package io.foreflow.lab.simulator.jobs;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Some of one host's slots. They go first come first served, or else to the job that has fewest. */
final class SimulatedSlots {
    private final int count;
    private final int host;

    /** Present for an application's executors, which all take reducers from it. */
    final @Nullable Queue<Reducer> unplaced;

    private final Queue<Task> waiting = new ArrayDeque<>(0);
    private final List<Task> running = new ArrayList<>(0);
    private boolean frozen;

    SimulatedSlots(int host, int count, @Nullable Queue<Reducer> unplaced) {
        this.host = host;
        this.unplaced = unplaced;
        this.count = count;
    }

    void submit(Task task) {
        waiting.add(task);
        fill();
    }

    void release(Task task) {
        running.remove(task);
        fill();
    }

    /** Stops and forgets these tasks, running or waiting. */
    void cancel(Predicate<Task> which) {
        waiting.removeIf(which);
        if (unplaced != null) {
            unplaced.removeIf(which);
        }
        running.stream().filter(which).forEach(Task::stop);
        running.removeIf(which);
        fill();
    }

    List<Task> running() {
        return running;
    }

    void setFrozen(boolean nowFrozen) {
        frozen = nowFrozen;
        running.forEach(task -> task.setFrozen(nowFrozen));
        fill();
    }

    void fill() {
        for (Task task; !frozen && running.size() < count && (task = takeNext()) != null; ) {
            running.add(task);
            task.begin();
        }
    }

    private @Nullable Task takeNext() {
        if (unplaced == null) {
            return waiting.poll();
        }
        Task task = Stream.concat(waiting.stream(), unplaced.stream())
                .min(Comparator.comparingLong(this::slotsOfItsJob))
                .orElse(null);
        if (task instanceof Reducer reducer) {
            unplaced.remove(reducer);
            reducer.host = host;
        } else {
            waiting.remove(task);
        }
        return task;
    }

    private long slotsOfItsJob(Task task) {
        return running.stream().filter(other -> other.running == task.running).count();
    }
}
