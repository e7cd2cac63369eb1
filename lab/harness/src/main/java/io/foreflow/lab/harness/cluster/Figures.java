package io.foreflow.lab.harness.cluster;

import io.foreflow.agent.scheduler.SchedulerCounts;
import io.foreflow.lab.emulator.admin.FabricReport;
import io.foreflow.lab.emulator.admin.Reading.Tally;
import io.foreflow.lab.report.RunReport;
import io.foreflow.lab.report.RunReport.Delivery;
import io.foreflow.lab.report.RunReport.JobSpan;
import io.foreflow.lab.scenario.Policy;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a cluster's switches, disks and agents measured during one run. */
public record Figures(Policy policy, int scale, FabricReport fabric, SchedulerCounts agents) {
    /** A server that is short of cores leaves links and disks with no backlog, so their own meters see nothing wrong. */
    public static final String SERVER_WAIT = "server_wait_share";

    /** What the workload and the history add to a report. */
    public record Findings(@Nullable Double fallbackMaxMs, List<String> violations, Map<String, Number> counts) {
        public static final Findings NONE = new Findings(null, List.of(), Map.of());

        public Findings with(String key, Number count) {
            Map<String, Number> more = new TreeMap<>(counts);
            more.put(key, count);
            return new Findings(fallbackMaxMs, violations, more);
        }
    }

    public RunReport report(List<JobSpan> jobs, Delivery delivery, @Nullable Double boundS, Findings findings) {
        Tally tally = fabric.tally();
        boolean predicts = policy == Policy.FOREFLOW;
        Map<String, Number> counts = new TreeMap<>(findings.counts());
        counts.put("emulation_delivered_share", fabric.deliveredShare());
        counts.put("packets_dropped", tally.droppedPackets());
        counts.put("read_ahead_bytes", tally.readAheadBytes() * scale);
        counts.put("read_ahead_unused_bytes", tally.readAheadUnusedBytes() * scale);
        counts.put("hold_max_s", (double) agents.holdMaxNanos() / 1e9);
        counts.putAll(agents.leads().figures());
        return new RunReport(
                policy.toString(),
                boundS,
                jobs,
                delivery,
                predicts
                        ? new RunReport.Prediction(agents.predictedShare(), agents.predictedPrecision())
                        : RunReport.Prediction.NONE,
                new RunReport.Placement(
                        tally.placedShare(),
                        tally.standingPlanShare(),
                        findings.fallbackMaxMs(),
                        tally.rulesPeak(),
                        tally.ruleOverflows(),
                        agents.moves() + tally.flowMoves()),
                findings.violations(),
                fabric.emulationValid()
                        && counts.getOrDefault(SERVER_WAIT, 0).doubleValue() <= RunReport.CORE_WAIT_NOTABLE,
                counts,
                fabric.loads());
    }
}
