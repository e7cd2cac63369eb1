package io.foreflow.lab.traces;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.Json;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The stages and tasks in one application's event log. */
final class SparkApplication {
    /** The first attempt that succeeded. Compute leaves out the wait for fetches. */
    record Task(String host, long readBytes, long writtenBytes, long computeMillis, long endMillis) {}

    /**
     * Stages are linked by their RDDs, since adaptive execution gives a finished stage a new id in each later job.
     *
     * @param tasks by partition
     */
    record Stage(int id, long submitMillis, int outputRdd, Set<Integer> inputRdds, SortedMap<Integer, Task> tasks) {
        /** By id alone, so that a look-up does not walk the tasks. */
        @Override
        public int hashCode() {
            return id;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Stage stage && stage.id == id;
        }

        long endMillis() {
            return tasks.values().stream().mapToLong(Task::endMillis).max().orElse(submitMillis);
        }
    }

    private final SortedMap<Integer, Stage> stages = new TreeMap<>();
    private final Map<String, String> hostByExecutor = new HashMap<>();
    private final Map<String, Integer> coresByExecutor = new HashMap<>();
    private final Map<String, Integer> peakCoresByHost = new HashMap<>();
    private String name = "spark";

    /** The files are one log, in order. */
    SparkApplication(List<Path> files) {
        for (Path file : files) {
            try (Lines lines = new Lines(file)) {
                while (lines.advance()) {
                    read(lines);
                }
            }
        }
    }

    String name() {
        return name;
    }

    Collection<Stage> stages() {
        return stages.values();
    }

    /** The most cores that its executors held at once, on each host. */
    Map<String, Integer> peakCoresByHost() {
        return peakCoresByHost;
    }

    private void read(Lines lines) {
        try {
            JsonNode event = Json.MAPPER.readTree(lines.text());
            switch (event.required("Event").asText()) {
                case "SparkListenerApplicationStart" ->
                    name = event.required("App Name").asText();
                case "SparkListenerExecutorAdded" ->
                    executorAdded(event.required("Executor ID").asText(), event.required("Executor Info"));
                case "SparkListenerExecutorRemoved" ->
                    coresByExecutor.remove(event.required("Executor ID").asText());
                case "SparkListenerStageSubmitted" -> stageSubmitted(event.required("Stage Info"));
                case "SparkListenerTaskEnd" -> taskEnded(event);
                default -> {}
            }
        } catch (JsonProcessingException e) {
            throw lines.error("not a whole JSON event; if the application died while writing it, remove this line");
        } catch (IllegalArgumentException e) {
            throw lines.error("not an event as Spark writes it: " + e.getMessage());
        }
    }

    private void executorAdded(String executor, JsonNode info) {
        String host = info.required("Host").asText();
        hostByExecutor.put(executor, host);
        coresByExecutor.put(executor, info.required("Total Cores").asInt());
        int cores = coresByExecutor.entrySet().stream()
                .filter(entry -> host.equals(hostByExecutor.get(entry.getKey())))
                .mapToInt(Map.Entry::getValue)
                .sum();
        peakCoresByHost.merge(host, cores, Math::max);
    }

    private void stageSubmitted(JsonNode info) {
        Set<Integer> own = new HashSet<>();
        Set<Integer> inputs = new HashSet<>();
        for (JsonNode rdd : info.required("RDD Info")) {
            own.add(rdd.required("RDD ID").asInt());
            rdd.required("Parent IDs").forEach(parent -> inputs.add(parent.asInt()));
        }
        inputs.removeAll(own);
        int id = info.required("Stage ID").asInt();
        int output = own.stream().mapToInt(rdd -> rdd).max().orElse(-1);
        // A stage with nothing left to run has no submission time, and never gets a task.
        stages.putIfAbsent(id, new Stage(id, info.path("Submission Time").asLong(), output, inputs, new TreeMap<>()));
    }

    private void taskEnded(JsonNode event) {
        Stage stage = stages.get(event.required("Stage ID").asInt());
        if (stage == null
                || !event.requiredAt("/Task End Reason/Reason").asText().equals("Success")) {
            return;
        }
        JsonNode info = event.required("Task Info");
        JsonNode metrics = event.required("Task Metrics");
        JsonNode read = metrics.required("Shuffle Read Metrics");
        // Before Spark 3.3 there is only the index, which is the partition in a stage's first attempt.
        int partition = info.path("Partition ID").asInt(info.required("Index").asInt());
        stage.tasks()
                .putIfAbsent(
                        partition,
                        new Task(
                                info.required("Host").asText(),
                                read.required("Remote Bytes Read").asLong()
                                        + read.required("Local Bytes Read").asLong(),
                                metrics.requiredAt("/Shuffle Write Metrics/Shuffle Bytes Written")
                                        .asLong(),
                                Math.max(
                                        0,
                                        metrics.required("Executor Run Time").asLong()
                                                - read.required("Fetch Wait Time")
                                                        .asLong()),
                                info.required("Finish Time").asLong()));
    }
}
