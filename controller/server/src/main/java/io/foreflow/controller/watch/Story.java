package io.foreflow.controller.watch;

import io.foreflow.controller.planner.PlanView.Resource;
import java.util.List;

/**
 * What became of one shuffle while this leader watched. Times are in seconds, sampled about once a second.
 *
 * @param holdups what it was waiting for, longest first
 * @param behind the shuffles that went just ahead of it, longest first
 * @param firstS how long it was the most urgent shuffle
 * @param liftedS how long some of its reducers went first because they would have ended the night late
 * @param weakLinks uplinks that carried less than their share while it ran, as {@code rack0/spine1}
 */
public record Story(
        String name,
        boolean running,
        double seconds,
        long totalBytes,
        long remainingBytes,
        List<Holdup> holdups,
        List<Spell> behind,
        double firstS,
        double liftedS,
        List<Spell> weakLinks) {

    /** For how long one resource was the shuffle's bottleneck. */
    public record Holdup(Resource resource, String where, double seconds) {}

    /** For how long something held. */
    public record Spell(String name, double seconds) {}
}
