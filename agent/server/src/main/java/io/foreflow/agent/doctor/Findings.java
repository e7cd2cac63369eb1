package io.foreflow.agent.doctor;

import java.util.ArrayList;
import java.util.List;

/** What the checks have found, in order. */
final class Findings {
    enum Level {
        OK,
        /** Some jobs go around the agent, as they should while it is being tried. */
        NOTE,
        /** Jobs run, but gain less or are less safe. */
        WARN,
        /** Foreflow does not work as it is set up, or fetches will fail. */
        FAIL
    }

    record Finding(Level level, String text) {}

    private final List<Finding> all = new ArrayList<>();

    void ok(String fact) {
        all.add(new Finding(Level.OK, fact));
    }

    void note(String fact, String next) {
        all.add(new Finding(Level.NOTE, fact + ". Next: " + next));
    }

    void warn(String problem, String fix) {
        add(Level.WARN, problem, fix);
    }

    void fail(String problem, String fix) {
        add(Level.FAIL, problem, fix);
    }

    void add(Level level, String problem, String fix) {
        all.add(new Finding(level, problem + ". Fix: " + fix));
    }

    List<Finding> all() {
        return all;
    }
}
