package io.foreflow.lab.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects a verdict. */
final class VerdictBuilder {
    private static final int LISTED_PER_PROMISE_MAX = 10;

    private final List<String> violations = new ArrayList<>();
    private final Map<Promise, Integer> broken = new EnumMap<>(Promise.class);
    private final Map<String, Number> evidence = new TreeMap<>();
    private @Nullable Double fallbackMaxMs;

    void violation(Promise promise, HistoryEvent where, String what) {
        violation(promise, what + " (" + where + ")");
    }

    void violation(Promise promise, String what) {
        if (broken.merge(promise, 1, Integer::sum) <= LISTED_PER_PROMISE_MAX) {
            violations.add(promise + ": " + what);
        }
    }

    void counted(String key, long count) {
        evidence.merge(key, count, (a, b) -> a.longValue() + b.longValue());
    }

    /** A share of nothing is left out. */
    void share(String key, long part, long whole) {
        if (whole > 0) {
            evidence.put(key, (double) part / (double) whole);
        }
    }

    void longest(String key, long micros) {
        evidence.merge(key, (double) micros / 1000, (a, b) -> Math.max(a.doubleValue(), b.doubleValue()));
    }

    void fellBackAfter(long micros) {
        fallbackMaxMs = Math.max(fallbackMaxMs == null ? 0 : fallbackMaxMs, (double) micros / 1000);
    }

    Verdict verdict() {
        List<String> listed = new ArrayList<>(violations);
        broken.forEach((promise, count) -> {
            if (count > LISTED_PER_PROMISE_MAX) {
                listed.add(promise + ": " + (count - LISTED_PER_PROMISE_MAX) + " more");
            }
        });
        return new Verdict(listed, fallbackMaxMs, evidence);
    }
}
