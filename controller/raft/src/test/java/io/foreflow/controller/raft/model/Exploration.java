package io.foreflow.controller.raft.model;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Deque;

/** Visits every state that a model can reach, or stops at the first that breaks a promise. */
final class Exploration {
    /** {@code violation} is empty if there is none, and otherwise {@code steps} leads to it. */
    record Result(long states, String violation, String steps) {}

    private final GuardModel model;
    private final LongSet seen = new LongOpenHashSet();
    private final Deque<String> path = new ArrayDeque<>();
    private String violation = "";

    private Exploration(GuardModel model) {
        this.model = model;
    }

    static Result of(GuardModel model) {
        Exploration exploration = new Exploration(model);
        exploration.visit("start", model.initial());
        Result result = new Result(exploration.seen.size(), exploration.violation, String.join(", ", exploration.path));
        System.out.println(model + ": " + result);
        return result;
    }

    private void visit(String step, Cluster state) {
        if (!violation.isEmpty()) {
            return;
        }
        path.addLast(step);
        violation = state.violation();
        if (violation.isEmpty() && seen.add(state.fingerprint())) {
            model.steps(state, this::visit);
        }
        if (violation.isEmpty()) {
            path.removeLast();
        }
    }
}
