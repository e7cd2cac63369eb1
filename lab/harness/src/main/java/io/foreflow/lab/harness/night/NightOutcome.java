package io.foreflow.lab.harness.night;

import io.foreflow.lab.harness.cluster.Figures.Findings;
import io.foreflow.lab.report.RunReport.Delivery;
import io.foreflow.lab.report.RunReport.JobSpan;
import java.util.List;
import java.util.Map;

/**
 * What the tasks of a night have seen so far.
 *
 * @param jobs those that have ended
 * @param running each with an infinite end
 * @param fetchedShare of the night's bytes
 * @param counts further figures, by their key in the report
 */
public record NightOutcome(
        List<JobSpan> jobs,
        List<JobSpan> running,
        int jobsLeft,
        double fetchedShare,
        Delivery delivery,
        List<String> violations,
        Map<String, Number> counts) {
    public Findings findings() {
        return new Findings(null, violations, counts);
    }
}
