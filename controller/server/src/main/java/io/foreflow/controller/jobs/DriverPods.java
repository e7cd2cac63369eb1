package io.foreflow.controller.jobs;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.wire.JobRun;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads Kubernetes' list of Spark's driver pods as runs. A pod's namespace stands for its user. */
final class DriverPods {
    /** Every key of this one counts. */
    static final String LABELS = "labels";

    static final String USED_FIELDS =
            " items metadata namespace creationTimestamp phase containerStatuses terminated finishedAt";

    private DriverPods() {}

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
        return JobRun.newBuilder()
                .setId(labels.getOrDefault("spark-app-selector", name))
                .setName(JobTags.nameOf(labels.getOrDefault("spark-app-name", name), labels, tagKeys))
                .setUser(JobSource.printable(pod.at("/metadata/namespace").asText()))
                .setStartMillis(startMillis)
                .setEndMillis(Set.of("Succeeded", "Failed").contains(phase) ? endMillis : 0)
                .setFailed(phase.equals("Failed"))
                .build();
    }

    private static long millisOf(JsonNode time) {
        return Instant.parse(time.asText()).toEpochMilli();
    }
}
