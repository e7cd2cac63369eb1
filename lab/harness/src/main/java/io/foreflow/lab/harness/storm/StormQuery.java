package io.foreflow.lab.harness.storm;

import io.foreflow.common.BadInputException;
import java.util.Map;

/** The parameters of the driver's requests. */
final class StormQuery {
    private StormQuery() {}

    static long number(Map<String, String> query, String name) {
        try {
            return Long.parseLong(query.getOrDefault(name, ""));
        } catch (NumberFormatException e) {
            throw new BadInputException(name + " must be a whole number", e);
        }
    }
}
