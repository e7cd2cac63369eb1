package io.foreflow.lab.harness.storm.workload;

import io.foreflow.common.BadInputException;
import java.util.Map;

/** The parameters of the driver's requests. */
public final class StormQuery {
    private StormQuery() {}

    public static long number(Map<String, String> query, String name) {
        try {
            return Long.parseLong(query.getOrDefault(name, ""));
        } catch (NumberFormatException e) {
            throw new BadInputException(name + " must be a whole number", e);
        }
    }
}
