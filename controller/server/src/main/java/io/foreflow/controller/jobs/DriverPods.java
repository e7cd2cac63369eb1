package io.foreflow.controller.jobs;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.common.Json;
import io.foreflow.common.model.PodApplication;
import io.foreflow.wire.JobRun;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Reads Kubernetes' list of Spark's driver pods as runs. A pod's namespace stands for its user. */
final class DriverPods {
    /** Every key of this one counts. */
    static final String LABELS = "labels";

    static final String USED_FIELDS =
            " items object metadata resourceVersion namespace creationTimestamp phase containerStatuses terminated finishedAt";

    private final String url;
    private final SourceReader reader;
    private final List<String> tagKeys;
    private Set<String> runningIds = Set.of();
    private String version = "";

    DriverPods(String url, SourceReader reader, List<String> tagKeys) {
        this.url = url;
        this.reader = reader;
        this.tagKeys = tagKeys;
    }

    /** Blocks. A scheduler may delete a pod as soon as it ends, and only the changes since the last listing then tell how it did. */
    List<JobRun> list(Consumer<IOException> watchFailed) throws IOException {
        // Version 0 is served from the API server's cache.
        JsonNode listing = read("&resourceVersion=0").get(0);
        List<JobRun> runs = new ArrayList<>();
        listing.path("items").forEach(pod -> runs.add(runOf(pod, tagKeys)));
        Set<String> missing = new HashSet<>(runningIds);
        missing.removeAll(JobSource.idsOf(runs));
        try {
            if (!missing.isEmpty()) {
                read("&watch=true&timeoutSeconds=1&resourceVersion=" + version).stream()
                        .map(change -> change.path("object"))
                        .filter(pod -> pod.path("status").has("phase"))
                        .map(pod -> runOf(pod, tagKeys))
                        .filter(run -> run.getEndMillis() > 0 && missing.remove(run.getId()))
                        .forEach(runs::add);
            }
        } catch (IOException e) {
            watchFailed.accept(e);
        }
        runningIds = JobSource.idsOf(
                runs.stream().filter(run -> run.getEndMillis() == 0).toList());
        version = listing.at("/metadata/resourceVersion").asText();
        return runs;
    }

    private List<JsonNode> read(String query) throws IOException {
        List<JsonNode> values = new ArrayList<>();
        try (SourceAnswer answer = reader.read(url + query);
                JsonParser parser = Json.MAPPER.createParser(answer.body)) {
            UsedFields fields = new UsedFields(parser);
            while (parser.nextToken() != null) {
                values.add(fields.read());
            }
        }
        return values;
    }

    static JobRun runOf(JsonNode pod, List<String> tagKeys) {
        Map<String, String> labels = new HashMap<>();
        pod.at("/metadata/labels").forEachEntry((key, value) -> labels.put(key, JobSource.printable(value.asText())));
        String name = JobSource.printable(pod.at("/metadata/name").asText());
        String phase = pod.at("/status/phase").asText();
        long startMillis = millisOf(pod.at("/metadata/creationTimestamp"));
        long endMillis = pod.findValues("finishedAt").stream()
                .filter(time -> !time.asText().equals("null"))
                .mapToLong(DriverPods::millisOf)
                .reduce(startMillis, Math::max);
        String namespace = JobSource.printable(pod.at("/metadata/namespace").asText());
        return JobRun.newBuilder()
                .setId(new PodApplication(labels.getOrDefault("spark-app-selector", name), namespace).name())
                .setName(JobTags.nameOf(labels.getOrDefault("spark-app-name", name), labels, tagKeys))
                .setUser(namespace)
                .setStartMillis(startMillis)
                .setEndMillis(Set.of("Succeeded", "Failed").contains(phase) ? endMillis : 0)
                .setFailed(phase.equals("Failed"))
                .build();
    }

    private static long millisOf(JsonNode time) {
        return Instant.parse(time.asText()).toEpochMilli();
    }
}
