package io.foreflow.eventlogs;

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
public final class Stage {
    private static final int QUERY_MAX_CHARACTERS = 80;

    public record Task(
            String host,
            long remoteBytes,
            long localBytes,
            long writtenBytes,
            long runMillis,
            long waitMillis,
            long endMillis) {
        static final Task NONE = new Task("", 0, 0, 0, 0, 0, 0);

        Task plus(Task other) {
            return new Task(
                    host,
                    remoteBytes + other.remoteBytes,
                    localBytes + other.localBytes,
                    writtenBytes + other.writtenBytes,
                    runMillis + other.runMillis,
                    waitMillis + other.waitMillis,
                    Math.max(endMillis, other.endMillis));
        }

        public long readBytes() {
            return remoteBytes + localBytes;
        }

        public long computeMillis() {
            return Math.max(0, runMillis - waitMillis);
        }
    }

    /** One of the RDDs that the stage computes. A parent that is not among them lies across a shuffle. */
    public record Rdd(List<Integer> parents, int partitions, boolean isShuffled, boolean isPersisted) {}

    public final int id;
    public final long submitMillis;
    public final List<Integer> parentStages;
    /** By id. The last is the stage's output. */
    public final SortedMap<Integer, Rdd> rdds = new TreeMap<>();

    private final int plannedTasks;
    private final SortedMap<Integer, Task> tasks = new TreeMap<>();
    private final Map<Integer, int[]> partitionsByRetry = new HashMap<>();

    /** Sums of every logged task, whatever became of it. Its host is empty. */
    private Task logged = Task.NONE;
    /** The same by Spark's own count, over the attempts that have ended. */
    private Task counted = Task.NONE;

    private final long[] metrics = new long[Metric.values().length];
    private final long[] tasksMetrics = new long[Metric.values().length];
    private long abortedMillis;
    private long warmUpMillis;
    private String query;
    private boolean hasFailed;
    private boolean isEstimated;

    /** Takes the first attempt's {@code Stage Info}. */
    public Stage(JsonNode info) {
        id = info.required("Stage ID").asInt();
        // A stage with nothing left to run has no submission time, and never gets a task.
        submitMillis = info.path("Submission Time").asLong();
        query = info.path("Stage Name").asText();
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

    void logged(Task task, JsonNode measured) {
        for (Metric metric : Metric.values()) {
            tasksMetrics[metric.ordinal()] +=
                    Math.max(0, measured.at(metric.ofTask).asLong());
        }
        logged = logged.plus(task);
    }

    void warmedUp(long millis) {
        warmUpMillis += millis;
    }

    /** The part of its tasks' waits that the start of their executors may explain. */
    long warmUpMillis() {
        return warmUpMillis;
    }

    void aborted(Task task) {
        abortedMillis += task.computeMillis();
    }

    /** What failed and killed tasks spent outside their fetches. Spark logs no processor time for them. */
    long abortedMillis() {
        return abortedMillis;
    }

    /** Takes the properties that it was submitted with. */
    void describe(JsonNode properties) {
        String description =
                properties.path("spark.job.description").asText().strip().replaceAll("\\s+", " ");
        if (!description.isEmpty()) {
            query = description.replaceFirst("^(.{" + QUERY_MAX_CHARACTERS + "}).+", "$1...");
        }
    }

    /** Its job's description, which SQL's shell and server set to the query, or else the place in the program that made it. */
    public String query() {
        return query;
    }

    /** Of all its tasks. A job may be set to log no tasks, or no totals. */
    public long metric(Metric which) {
        return Math.max(counted(which), tasksMetrics[which.ordinal()]);
    }

    private long counted(Metric which) {
        return metrics[which.ordinal()];
    }

    void attemptEnded(Map<String, Long> totals, long endMillis, boolean failed) {
        for (Metric metric : Metric.values()) {
            metrics[metric.ordinal()] += Math.max(0, totals.getOrDefault(metric.accumulator, 0L));
        }
        counted = new Task(
                "",
                counted(Metric.REMOTE_BYTES),
                counted(Metric.LOCAL_BYTES),
                counted(Metric.WRITTEN_BYTES),
                counted(Metric.RUN_MILLIS),
                counted(Metric.FETCH_WAIT_MILLIS),
                Math.max(counted.endMillis, endMillis));
        hasFailed = failed;
    }

    /**
     * Once the log is read, shares what Spark counted beyond the logged tasks among those that are missing. A job may be set
     * to log no task, and a busy driver drops events.
     */
    void estimateMissingTasks(List<String> hosts) {
        int missing = plannedTasks - tasks.size();
        if (missing <= 0
                || (counted.readBytes() <= logged.readBytes() && counted.writtenBytes <= logged.writtenBytes)) {
            return;
        }
        for (int place = 0; place < missing; place++) {
            Task task = new Task(
                    hosts.get(place % hosts.size()),
                    share(Task::remoteBytes, place, missing),
                    share(Task::localBytes, place, missing),
                    share(Task::writtenBytes, place, missing),
                    share(Task::runMillis, place, missing),
                    share(Task::waitMillis, place, missing),
                    counted.endMillis);
            tasks.put(Integer.MAX_VALUE - place, task);
        }
        isEstimated = true;
    }

    private long share(ToLongFunction<Task> measure, int place, int among) {
        long rest = Math.max(0, measure.applyAsLong(counted) - measure.applyAsLong(logged));
        return rest / among + (place < rest % among ? 1 : 0);
    }

    public boolean isEstimated() {
        return isEstimated;
    }

    /** It had tasks to run and was not cancelled, but the log says nothing of what they did. */
    boolean isSilent() {
        return plannedTasks > 0 && submitMillis != 0 && tasks.isEmpty() && !hasFailed && counted.runMillis == 0;
    }

    /** By every attempt of every task. */
    long allReadBytes() {
        return Math.max(logged.remoteBytes, counted.remoteBytes) + Math.max(logged.localBytes, counted.localBytes);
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

    public Collection<Task> tasks() {
        return tasks.values();
    }

    public boolean isFinished() {
        return tasks.size() >= plannedTasks;
    }

    public int outputRdd() {
        return rdds.lastKey();
    }

    /** False for a stage that only replaced some lost outputs of an earlier one. */
    public boolean coversItsRdd() {
        return tasks.size()
                >= rdds.tailMap(outputRdd()).values().iterator().next().partitions();
    }

    public long total(ToLongFunction<Task> measure) {
        return tasks.values().stream().mapToLong(measure).sum();
    }

    public long endMillis() {
        return tasks.values().stream().mapToLong(Task::endMillis).max().orElse(submitMillis);
    }

    private static List<Integer> numbers(JsonNode array) {
        List<Integer> numbers = new ArrayList<>();
        array.forEach(number -> numbers.add(number.asInt()));
        return numbers;
    }
}
