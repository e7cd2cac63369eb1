package io.foreflow.agent.doctor;

import java.util.Optional;
import java.util.function.Function;

/** One framework's settings as numbers and switches. A value that cannot be read is reported, and counts as unset. */
record ConfValues(Function<String, Optional<String>> lookup, Findings findings) {
    Optional<String> get(String key) {
        return lookup.apply(key);
    }

    Optional<Long> number(String key) {
        return parse(key, Long::parseLong);
    }

    Optional<Long> parse(String key, Function<String, Long> parser) {
        try {
            return get(key).map(parser);
        } catch (IllegalArgumentException e) {
            findings.warn("cannot read the value of " + key + ", so its default is assumed", "write it plainly");
            return Optional.empty();
        }
    }

    void checkTimeout(String key, long millis, long minMillis, String safe) {
        if (millis < minMillis) {
            findings.warn(key + " is close to the longest that a request may be held", "set it to " + safe);
        } else {
            findings.ok(key + " outlasts the usual holds");
        }
    }
}
