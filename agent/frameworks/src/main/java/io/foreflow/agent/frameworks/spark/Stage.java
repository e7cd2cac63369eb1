package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.Recent;
import io.foreflow.agent.frameworks.spark.TaskRanges.Range;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a stage, as far as its tasks on this host go. A task's index is its range's place among the stage's
 * ranges, less the extra tasks that split partitions have made before it. Tasks here read this host's files themselves,
 * so their ranges are the gaps in what other hosts ask for, and that checks and corrects the count.
 */
final class Stage {
    private static final int TASKS_MAX = 1024;

    /** So many tasks must fall into gaps before a new count is believed. */
    private static final int WITNESSES = 3;

    private static final int SHIFT_MAX = 64;
    private static final int PODS_MAX = 64;

    static final class Task {
        final int index;

        /** What it is expected to read. */
        @Nullable
        Range range;

        /** Whether it was running when some task's fetch failed. */
        boolean mayHaveFailed;

        Task(int index) {
            this.index = index;
        }
    }

    /** A retry runs only some of the tasks, and numbers them anew. */
    final boolean retried;

    final long startedNanos;
    final Set<Integer> shuffles = new LinkedHashSet<>();
    final Map<Long, Task> running = new Recent<>(TASKS_MAX);

    /** As they were last worked out. */
    Optional<TaskRanges> ranges = Optional.empty();

    /** By pod, or else all under one name. A task here asks every pod but its own, and one elsewhere asks them all. */
    private final Map<String, BitSet> asked = new Recent<>(PODS_MAX);

    private final Deque<Integer> lastEnded = new ArrayDeque<>();

    /** A task's index less its range's place. */
    private int shift;

    private boolean contradicted;

    /** The shift is known to hold up to this partition. */
    private int checkedPartition;

    Stage(boolean retried, long startedNanos) {
        this.retried = retried;
        this.startedNanos = startedNanos;
    }

    boolean anyEnded() {
        return !lastEnded.isEmpty();
    }

    boolean isPredictable() {
        return !retried && !contradicted && !shuffles.isEmpty();
    }

    int checkedPartition() {
        return checkedPartition;
    }

    int placeOf(Task task) {
        return task.index - shift;
    }

    void askedOf(String pod, int first, int end) {
        asked.computeIfAbsent(pod, name -> new BitSet()).set(first, end);
    }

    /** {@code ranges} gives the range at a place, if it can be told. */
    void ended(Task task, IntFunction<Optional<Range>> ranges) {
        lastEnded.addLast(task.index);
        if (lastEnded.size() > WITNESSES) {
            lastEnded.removeFirst();
        }
        contradicted = lastEnded.stream()
                .anyMatch(index ->
                        ranges.apply(index - shift).filter(this::isAnothers).isPresent());
        if (lastEnded.size() < WITNESSES) {
            return;
        }
        // The nearest first, and of two the later, since a split only ever adds tasks.
        for (int step = 0; step <= (contradicted ? 2 * SHIFT_MAX : 0); step++) {
            int candidate = shift + (step % 2 == 1 ? (step + 1) / 2 : -step / 2);
            List<Range> gaps = lastEnded.stream()
                    .flatMap(index -> ranges.apply(index - candidate).stream())
                    // The gaps before that partition belong to earlier tasks.
                    .filter(range -> isGap(range) && (candidate == shift || range.first() >= checkedPartition))
                    .toList();
            if (gaps.size() == WITNESSES) {
                shift = candidate;
                contradicted = false;
                checkedPartition = gaps.stream().mapToInt(Range::end).min().orElseThrow();
                return;
            }
        }
    }

    private boolean isAnothers(Range range) {
        return !asked.isEmpty()
                && asked.values().stream().allMatch(partitions -> partitions.get((range.first() + range.end()) / 2));
    }

    private boolean isGap(Range range) {
        return !isAnothers(range)
                && asked.values().stream().anyMatch(partitions -> range.first() < partitions.length());
    }
}
