package io.foreflow.bench;

import io.foreflow.core.BadInputException;
import java.util.Map;

/** The parameters of the driver's requests. */
final class Query {
    private Query() {}

    static long number(Map<String, String> query, String name) {
        try {
            return Long.parseLong(query.getOrDefault(name, ""));
        } catch (NumberFormatException e) {
            throw new BadInputException(name + " must be a whole number", e);
        }
    }
}
