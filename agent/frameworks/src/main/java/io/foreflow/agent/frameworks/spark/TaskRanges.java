package io.foreflow.agent.frameworks.spark;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Which partitions each of a stage's tasks reads under adaptive execution. Spark goes through the partitions in order,
 * and starts a new task whenever the next would take the present one past a target size. No log has that target, but
 * each range that any task asks for brackets it, and this host's sizes then give the ranges that nobody has asked for.
 */
final class TaskRanges {
    /** Spark splits a join's partition of five times the median. One host sees only a sample of the sizes. */
    private static final int HOT_TIMES_MEDIAN = 4;

    /** One task may read a single partition by chance, or ask for a piece of its range. */
    private static final int SINGLES_NEEDED = 2;

    /** A range with this much room left for the next partition was only a piece of its task's. */
    private static final double WHOLE_MIN = 0.97;

    /** Partitions {@code [first, end)}. */
    record Range(int first, int end) {}

    /** Where a range's bracket opens or closes. */
    private record Bound(double bytes, int step) {}

    /** The bytes before each partition, and then all. */
    private final double[] before;

    private final IntList starts = new IntArrayList();
    private final BitSet hot = new BitSet();

    private TaskRanges(double[] sizes, List<Range> asked) {
        before = new double[sizes.length + 1];
        for (int partition = 0; partition < sizes.length; partition++) {
            before[partition + 1] = before[partition] + sizes[partition];
        }
        Arrays.sort(sizes);
        for (int partition = 0; partition < sizes.length; partition++) {
            hot.set(partition, bytes(partition, partition + 1) > HOT_TIMES_MEDIAN * sizes[sizes.length / 2]);
        }
        cut(asked, asked.stream().allMatch(range -> range.end - range.first == 1) ? -1 : targetBytes(asked));
    }

    /** Takes the shuffles that the stage reads, which are all cut alike. Empty until enough has been asked of them. */
    static Optional<TaskRanges> infer(List<ShuffleProfile> shuffles) {
        int partitions = shuffles.isEmpty() ? 0 : shuffles.get(0).partitions();
        if (partitions == 0 || shuffles.stream().anyMatch(shuffle -> shuffle.partitions() != partitions)) {
            return Optional.empty();
        }
        List<Range> asked = askedOf(shuffles, partitions);
        if (asked.size() < SINGLES_NEEDED && asked.stream().allMatch(range -> range.end - range.first == 1)) {
            return Optional.empty();
        }
        double[] sizes = new double[partitions];
        for (ShuffleProfile shuffle : shuffles) {
            double[] own = shuffle.sizes();
            Arrays.setAll(sizes, partition -> sizes[partition] + own[partition]);
        }
        return Optional.of(new TaskRanges(sizes, asked));
    }

    /** The range at this place, counting from 0. */
    Optional<Range> at(int place) {
        return place < 0 || place + 1 >= starts.size()
                ? Optional.empty()
                : Optional.of(new Range(starts.getInt(place), starts.getInt(place + 1)));
    }

    /** Whether Spark may have shared one of these partitions among several tasks, if the stage is a join. */
    boolean hasHotPartition(int first, int end) {
        int next = hot.nextSetBit(first);
        return next >= 0 && next < end;
    }

    /** In order, with those that overlap joined. */
    private static List<Range> askedOf(List<ShuffleProfile> shuffles, int partitions) {
        List<Range> asked = new ArrayList<>();
        int first = 0;
        int end = 0;
        for (int partition = 0; partition < partitions; partition++) {
            first = partition < end ? first : partition;
            for (ShuffleProfile shuffle : shuffles) {
                end = Math.max(end, shuffle.askedEnd(partition));
            }
            if (end == partition + 1) {
                asked.add(new Range(first, end));
            }
        }
        return asked;
    }

    /** The middle of the stretch that most ranges agree on. They need not all, since the sizes are a sample. */
    private double targetBytes(List<Range> asked) {
        List<Bound> bounds = new ArrayList<>();
        for (Range range : asked) {
            // A single partition may be of any size, and the last range is whatever was left.
            if (range.end < partitions()) {
                bounds.add(new Bound(range.end - range.first == 1 ? 0 : bytes(range.first, range.end), 1));
                bounds.add(new Bound(bytes(range.first, range.end + 1), -1));
            }
        }
        bounds.sort(Comparator.comparingDouble(Bound::bytes));
        double target = Double.NaN;
        int most = 0;
        int open = 0;
        for (int i = 0; i + 1 < bounds.size(); i++) {
            open += bounds.get(i).step;
            if (open >= most) {
                most = open;
                target = (bounds.get(i).bytes + bounds.get(i + 1).bytes) / 2;
            }
        }
        return target;
    }

    /** A negative target gives each partition a task, and an unknown one gives no ranges. */
    private void cut(List<Range> asked, double target) {
        if (Double.isNaN(target)) {
            return;
        }
        int reached = 0;
        for (Range range : asked) {
            if (range.end == partitions() || bytes(range.first, range.end + 1) > WHOLE_MIN * target) {
                fill(reached, range.first, target);
                starts.add(range.first);
                reached = range.end;
            }
        }
        fill(reached, partitions(), target);
        starts.add(partitions());
    }

    private void fill(int from, int to, double target) {
        for (int first = from, end; first < to; first = end) {
            starts.add(first);
            end = first + 1;
            while (end < to && bytes(first, end + 1) <= target) {
                end++;
            }
            // A sliver before a range that is known means that the estimate has drifted.
            if (to < partitions() && end - first > 1 && bytes(end, to) < bytes(first, end) / 2) {
                end = to;
            }
        }
    }

    int partitions() {
        return before.length - 1;
    }

    private double bytes(int first, int end) {
        return before[end] - before[first];
    }
}
