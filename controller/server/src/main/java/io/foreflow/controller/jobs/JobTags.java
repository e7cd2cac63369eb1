package io.foreflow.controller.jobs;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Adds what a scheduler such as Airflow says of a job to its name, since many jobs may share a default name. */
public final class JobTags {
    private JobTags() {}

    /** Such as {@code arrow-spark [sales/load]}, with the values of those keys that the job has. */
    public static String nameOf(String name, Map<String, String> tags, List<String> keys) {
        List<String> values =
                keys.stream().filter(tags::containsKey).map(tags::get).toList();
        return values.isEmpty() ? name : name + " [" + String.join("/", values) + "]";
    }

    /** YARN lists tags between commas, and by default in lower case. Those of the form KEY:VALUE or KEY=VALUE count. */
    static Map<String, String> ofYarn(String listed) {
        Map<String, String> tags = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (String tag : listed.split(",", -1)) {
            String[] parts = tag.split("[:=]", 2);
            if (parts.length == 2) {
                tags.put(parts[0].strip(), JobSource.printable(parts[1].strip()));
            }
        }
        return tags;
    }
}
