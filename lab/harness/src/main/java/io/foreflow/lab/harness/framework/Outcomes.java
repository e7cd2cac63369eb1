package io.foreflow.lab.harness.framework;

import io.foreflow.lab.report.RunReport;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;

/** All the jobs of one policy's run, as a report wants them. */
record Outcomes(List<JobOutcome> jobs, int scale) {
    List<RunReport.JobSpan> spans() {
        return jobs.stream()
                .map(job -> new RunReport.JobSpan(job.name(), job.startS(), job.endS(), job.failed()))
                .toList();
    }

    RunReport.Delivery delivery() {
        long waitMillis = jobs.stream()
                .mapToLong(job -> job.traffic().fetchWaitMaxMillis())
                .max()
                .orElse(0);
        return new RunReport.Delivery(
                scale * sum(JobOutcome.Traffic::writtenBytes),
                scale * jobs.stream().mapToLong(JobOutcome::verifiedBytes).sum(),
                (int) sum(JobOutcome.Traffic::mapsRerun),
                waitMillis / 1e3);
    }

    Map<String, Number> counts() {
        return Map.of(
                "fetches_failed", sum(JobOutcome.Traffic::fetchesFailed),
                "tasks_lost", sum(JobOutcome.Traffic::tasksLost),
                "disk_bypass_share", bypassShare());
    }

    String summary() {
        return String.format(
                Locale.ROOT,
                "%d of %d answers right, %d failed fetches; %.0f%% of bytes were same-host and bypassed the disk model",
                jobs.stream().filter(job -> !job.failed()).count(),
                jobs.size(),
                sum(JobOutcome.Traffic::fetchesFailed),
                100 * bypassShare());
    }

    private double bypassShare() {
        long localBytes = sum(JobOutcome.Traffic::localBytes);
        return (double) localBytes / (double) Math.max(1, localBytes + sum(JobOutcome.Traffic::remoteBytes));
    }

    private long sum(ToLongFunction<JobOutcome.Traffic> figure) {
        return jobs.stream().map(JobOutcome::traffic).mapToLong(figure).sum();
    }
}
