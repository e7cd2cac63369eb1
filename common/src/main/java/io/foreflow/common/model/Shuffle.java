package io.foreflow.common.model;

import java.nio.charset.StandardCharsets;
import java.util.UUID;

/**
 * One exchange between a job's maps and its reducers.
 *
 * @param key the same on every host, and all that the wire and the log carry
 * @param name for people: the framework's application or job id, a slash, and the shuffle's number or label within it
 */
public record Shuffle(long key, String name) {
    /** What MapReduce calls job_N, YARN lists as application_N. */
    public static String listedId(String id) {
        return id.startsWith("job_") ? "application_" + id.substring("job_".length()) : id;
    }

    /** Takes a shuffle's name. */
    public static String applicationOf(String name) {
        return name.substring(0, Math.max(0, name.lastIndexOf('/')));
    }

    public static Shuffle of(String application, int number) {
        return of(application, Integer.toString(number));
    }

    public static Shuffle of(String application, String label) {
        String name = Names.printable(application) + "/" + label;
        return new Shuffle(
                UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits(), name);
    }
}
