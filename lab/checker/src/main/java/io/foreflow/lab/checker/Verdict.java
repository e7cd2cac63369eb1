package io.foreflow.lab.checker;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a history shows.
 *
 * @param fallbackMaxMs the longest from a fault that removed the controller to a steered chunk; null without such a fault
 * @param evidence how much was checked, so that an empty history is not mistaken for a clean one
 */
public record Verdict(List<String> violations, @Nullable Double fallbackMaxMs, Map<String, Number> evidence) {
    public boolean breaks(Promise promise) {
        return violations.stream().anyMatch(violation -> violation.startsWith(promise + ":"));
    }
}
