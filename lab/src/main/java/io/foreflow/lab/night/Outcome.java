package io.foreflow.lab.night;

import io.foreflow.lab.cluster.Figures.Findings;
import io.foreflow.report.RunReport.Delivery;
import io.foreflow.report.RunReport.JobSpan;
import java.util.List;
import java.util.Map;

/**
 * What the tasks of a night have seen so far.
 *
 * @param jobs those that have ended
 * @param fetchedShare of the night's bytes
 * @param counts further figures, by their key in the report
 */
public record Outcome(
        List<JobSpan> jobs,
        int jobsLeft,
        double fetchedShare,
        Delivery delivery,
        List<String> violations,
        Map<String, Number> counts) {
    public Findings findings() {
        return new Findings(null, violations, counts);
    }
}
