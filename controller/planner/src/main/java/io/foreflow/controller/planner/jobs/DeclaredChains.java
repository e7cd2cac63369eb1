package io.foreflow.controller.planner.jobs;

import io.foreflow.controller.planner.jobs.Outlook.Prospect;
import io.foreflow.wire.JobRun;
import java.util.ArrayList;
import java.util.List;

/**
 * What waits for each application according to its scheduler. The order goes by it wherever earlier nights say nothing.
 *
 * @param longestSeconds the longest chain behind any application that has not ended, whether or not it has a shuffle now
 */
record DeclaredChains(TaskGraph graph, double longestSeconds) {
    static DeclaredChains of(TaskGraph graph, List<JobRun> unended) {
        return new DeclaredChains(
                graph, unended.stream().mapToDouble(graph::secondsAfter).max().orElse(0));
    }

    /** Takes the run of each shuffle in the outlook. */
    Outlook complete(Outlook learnt, List<JobRun> runs, Tonight tonight) {
        if (graph.isEmpty()) {
            return learnt;
        }
        List<Prospect> prospects = new ArrayList<>();
        double chainSeconds = longestSeconds;
        for (int i = 0; i < runs.size(); i++) {
            Prospect prospect = learnt.byShuffle().get(i);
            if (!learnt.isInformed() || tonight.partOf(runs.get(i).getId()).isEmpty()) {
                double seconds = graph.secondsAfter(runs.get(i));
                chainSeconds = Math.max(chainSeconds, seconds);
                prospect = new Prospect(
                        prospect.rule(),
                        Math.max(seconds, learnt.isInformed() ? prospect.tailSeconds() : 0),
                        prospect.dueSeconds());
            }
            prospects.add(prospect);
        }
        return learnt.isInformed()
                ? new Outlook(prospects, true, learnt.chainSeconds(), learnt.comingBytes())
                : new Outlook(prospects, chainSeconds > 0, chainSeconds, 0);
    }
}
