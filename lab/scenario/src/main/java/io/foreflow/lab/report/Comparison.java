package io.foreflow.lab.report;

import io.foreflow.common.settings.Size;
import io.foreflow.lab.scenario.Scenario;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** How {@code run}, {@code simulate} and {@code demo} end: the table on the terminal, the files and the exit status. */
public final class Comparison {
    private static final String ROW = "%-16s %10s %9s %9s %9s %10s %10s %10s%n";

    private static final String LEGEND = """
            policy     stock is the framework alone, and local adds a first-come queue at each disk
            makespan   the time until the last job ended
            vs         how many times sooner that was than under the other policy
            of bound   the makespan over the least that the hardware allows, where that is known
            mean, p95  the mean and the 95th percentile of the jobs' times
            verified   the shuffled bytes that arrived and were checked
            """;

    private Comparison() {}

    /** A policy may have several runs. Returns the exit status: 0 if every run succeeded, and otherwise 1. */
    public static int publish(
            String title,
            Optional<Scenario> scenario,
            List<RunReport> runs,
            Optional<Path> directory,
            PrintStream out) {
        out.print(text(title, new Rounds(runs).typical()));
        directory.ifPresent(present -> {
            ReportFiles.writeRuns(present, title, scenario, runs);
            out.println("Report: " + present.resolve("report.html"));
        });
        return runs.stream().allMatch(RunReport::succeeded) ? 0 : 1;
    }

    static String text(String title, List<RunReport> runs) {
        StringBuilder text = new StringBuilder("\n").append(title).append("\n\n");
        text.append(ROW.formatted(
                "policy", "makespan", "vs stock", "vs local", "of bound", "mean job", "p95 job", "verified"));
        for (RunReport run : runs) {
            Double boundS = run.boundS();
            text.append(ROW.formatted(
                    run.policy(),
                    run.succeeded() ? seconds(run.makespanS()) : "-",
                    gain(run, "stock", runs),
                    gain(run, "local", runs),
                    boundS == null || !run.succeeded() ? "-" : times(run.makespanS() / boundS),
                    run.succeeded() ? seconds(run.jobMeanS()) : "-",
                    run.succeeded() ? seconds(run.jobP95S()) : "-",
                    new Size(run.delivery().bytesVerified()).rounded()));
        }
        text.append('\n').append(LEGEND).append('\n');
        runs.forEach(run -> remarks(run).forEach(remark -> text.append(run.policy() + ": " + remark + "\n")));
        return text.toString();
    }

    private static List<String> remarks(RunReport run) {
        List<String> remarks = new ArrayList<>();
        if (run.prediction().predictedShare() > 0) {
            remarks.add(String.format(
                    Locale.ROOT,
                    "predicted %.0f%% of large fetches' bytes with %.0f%% precision",
                    100 * run.prediction().predictedShare(),
                    100 * run.prediction().predictedPrecision()));
        }
        if (run.placement().placedShare() > 0) {
            remarks.add(String.format(
                    Locale.ROOT,
                    "chose the network path of %.0f%% of large fetches' bytes",
                    100 * run.placement().placedShare()));
        }
        Number beyondFirst = run.counts().get("predicted_share_beyond_first_requests");
        if (beyondFirst != null) {
            remarks.add(String.format(
                    Locale.ROOT,
                    "predicted %.0f%% of the bytes beyond each task's first requests; %s of %s sizes were wrong",
                    100 * beyondFirst.doubleValue(),
                    run.counts().get("predicted_sizes_wrong"),
                    run.counts().get("predicted_sizes_checked")));
        }
        if (run.placement().fallbackMaxMs() != null) {
            remarks.add(String.format(
                    Locale.ROOT,
                    "fell back to default routing within %.0f ms",
                    run.placement().fallbackMaxMs()));
        }
        Number lostMs = run.counts().get("placement_lost_ms");
        if (lostMs != null) {
            remarks.add("placement never resumed: the last " + seconds(lostMs.doubleValue() / 1000)
                    + " ran without a controller");
        }
        run.jobs().stream().filter(RunReport.JobSpan::failed).forEach(job -> remarks.add("FAILED: job " + job.name()));
        if (run.delivery().bytesVerified() != run.delivery().bytesExpected()) {
            remarks.add("FAILED: verified " + run.delivery().bytesVerified() + " of "
                    + run.delivery().bytesExpected() + " bytes");
        }
        run.violations().forEach(violation -> remarks.add("BROKEN PROMISE: " + violation));
        if (run.wasSlowed()) {
            remarks.add("this machine, not the model, set the pace, so the times are not comparable");
        }
        return remarks;
    }

    private static String gain(RunReport run, String baseline, List<RunReport> runs) {
        return runs.stream()
                .filter(other -> other.policy().equals(baseline) && other.succeeded() && run.succeeded())
                .findFirst()
                .map(other -> times(other.makespanS() / run.makespanS()))
                .orElse("-");
    }

    private static String times(double ratio) {
        return Double.isFinite(ratio) ? String.format(Locale.ROOT, "%.2fx", ratio) : "-";
    }

    private static String seconds(double seconds) {
        return String.format(Locale.ROOT, "%.1f s", seconds);
    }
}
