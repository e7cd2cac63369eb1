package io.foreflow.controller.planner.jobs;

import io.foreflow.common.model.Shuffle;
import io.foreflow.controller.planner.jobs.Tonight.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** How much of the night hangs on each running application, scans and all. */
final class Chains {
    /** History takes a wait for tables for compute. An application that goes first needs about this part of its usual time. */
    private static final double GOING_FIRST = 0.6;

    private Chains() {}

    /** Progress goes by bytes, since the number and order of an application's queries may change from night to night. */
    static List<Outlook.Application> of(Tonight tonight, ShuffleTimes times) {
        NavigableMap<Double, Double> later = longestFrom(tonight);
        List<Outlook.Application> running = new ArrayList<>();
        for (Part part : tonight.parts) {
            long usualBytes = part.state == Tonight.State.RUNNING ? part.job.bytesAfter(0) : 0;
            if (usualBytes > 0 && times.sawStart(part.sample())) {
                String id = part.sample().getId();
                Map.Entry<Double, Double> next = later.ceilingEntry(part.job.freesSeconds - tonight.routine.lagSeconds);
                double afterSeconds = Math.max(part.chainSeconds, next == null ? 0 : next.getValue());
                double leftShare = Math.max(0, 1 - (double) times.movedBytes(id) / (2.0 * (double) usualBytes));
                double ownSeconds =
                        GOING_FIRST * leftShare * part.job.workAfter(0).seconds();
                running.add(
                        new Outlook.Application(Shuffle.keyOfApplication(id), usualBytes, ownSeconds, afterSeconds));
            }
        }
        return running;
    }

    /**
     * A dependency that has never decided a start cannot be seen, and would show itself if the job were put off. So any job that
     * usually starts after another's end may be waiting for it. This gives the longest chain that starts from each time of night on.
     */
    private static NavigableMap<Double, Double> longestFrom(Tonight tonight) {
        NavigableMap<Double, Double> chains = new TreeMap<>();
        tonight.parts.stream()
                .filter(Part::isToCome)
                .forEach(part -> chains.merge(part.job.startSeconds, part.needSeconds + part.chainSeconds, Math::max));
        double longest = 0;
        for (Map.Entry<Double, Double> chain : chains.descendingMap().entrySet()) {
            longest = Math.max(longest, chain.getValue());
            chain.setValue(longest);
        }
        return chains;
    }
}
