package io.foreflow.lab.traces;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** One Spark stage over all its attempts, with the first task that succeeded for each partition. */
final class Stage {
    record Task(
            String host,
            long remoteBytes,
            long localBytes,
            long writtenBytes,
            long runMillis,
            long waitMillis,
            long endMillis) {
        long readBytes() {
            return remoteBytes + localBytes;
        }

        long computeMillis() {
            return Math.max(0, runMillis - waitMillis);
        }
    }

    /** One of the RDDs that the stage computes. A parent that is not among them lies across a shuffle. */
    record Rdd(List<Integer> parents, int partitions, boolean isShuffled, boolean isPersisted) {}

    final int id;
    final long submitMillis;
    final List<Integer> parentStages;
    /** By id. The last is the stage's output. */
    final SortedMap<Integer, Rdd> rdds = new TreeMap<>();

    private final int plannedTasks;
    private final SortedMap<Integer, Task> tasks = new TreeMap<>();
    private final Map<Integer, int[]> partitionsByRetry = new HashMap<>();

    /** Takes the first attempt's {@code Stage Info}. */
    Stage(JsonNode info) {
        id = info.required("Stage ID").asInt();
        // A stage with nothing left to run has no submission time, and never gets a task.
        submitMillis = info.path("Submission Time").asLong();
        plannedTasks = info.path("Number of Tasks").asInt();
        parentStages = numbers(info.path("Parent IDs"));
        for (JsonNode rdd : info.required("RDD Info")) {
            JsonNode level = rdd.path("Storage Level");
            rdds.put(
                    rdd.required("RDD ID").asInt(),
                    new Rdd(
                            numbers(rdd.required("Parent IDs")),
                            rdd.path("Number of Partitions").asInt(),
                            rdd.path("Name").asText().startsWith("Shuffled"),
                            level.path("Use Memory").asBoolean()
                                    || level.path("Use Disk").asBoolean()));
        }
        if (rdds.isEmpty()) {
            throw new IllegalArgumentException("a stage has no RDD");
        }
    }

    /** A retry runs the partitions that are missing, in order, and numbers its tasks from 0 again. */
    void retried(int attempt) {
        partitionsByRetry.computeIfAbsent(attempt, key -> IntStream.range(0, plannedTasks)
                .filter(partition -> !tasks.containsKey(partition))
                .toArray());
    }

    void succeeded(int partition, Task task) {
        tasks.putIfAbsent(partition, task);
    }

    /** For logs from before Spark 3.3, which give a task's index in its attempt and not its partition. */
    void succeeded(int attempt, int index, Task task) {
        int[] missing = partitionsByRetry.get(attempt);
        if (missing == null) {
            succeeded(index, task);
        } else if (index < missing.length) {
            // Any further tasks replace outputs that were lost, and those have been counted.
            succeeded(missing[index], task);
        }
    }

    Collection<Task> tasks() {
        return tasks.values();
    }

    boolean isFinished() {
        return tasks.size() >= plannedTasks;
    }

    int outputRdd() {
        return rdds.lastKey();
    }

    /** False for a stage that only replaced some lost outputs of an earlier one. */
    boolean coversItsRdd() {
        return tasks.size()
                >= rdds.tailMap(outputRdd()).values().iterator().next().partitions();
    }

    long total(ToLongFunction<Task> measure) {
        return tasks.values().stream().mapToLong(measure).sum();
    }

    long endMillis() {
        return tasks.values().stream().mapToLong(Task::endMillis).max().orElse(submitMillis);
    }

    private static List<Integer> numbers(JsonNode array) {
        List<Integer> numbers = new ArrayList<>();
        array.forEach(number -> numbers.add(number.asInt()));
        return numbers;
    }
}
