package io.foreflow.lab.report;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import io.foreflow.lab.report.RunReport.JobSpan;
import io.foreflow.lab.scenario.Bound;
import io.foreflow.lab.scenario.Effect;
import io.foreflow.lab.scenario.Event;
import io.foreflow.lab.scenario.Job;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.scenario.Workload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** What set the end of a scenario's runs, and what would have helped, in sentences for the report. */
final class Diagnosis {
    /** A run this near its bound could gain little from any better schedule. */
    private static final double NEAR_BOUND = 1.2;

    /** A link or disk that was full for this much of the night is worth naming. */
    private static final double LONG_SHARE = 0.2;

    private static final int LISTED_MAX = 6;

    /** About one run. */
    record Findings(List<String> causes, List<String> remedies) {}

    private final Scenario scenario;
    private final List<Job> jobs;
    private final List<Bound.Floor> floors;

    /** The bound holds only for runs that have one, which follow the scenario's model of its jobs. */
    Diagnosis(Scenario scenario, boolean bounded) {
        this.scenario = scenario;
        this.jobs = Workload.of(scenario).jobs();
        this.floors = bounded ? Bound.of(scenario).floors() : List.of();
    }

    List<Bound.Floor> floors() {
        return floors;
    }

    List<String> events() {
        return scenario.events().stream().map(Diagnosis::describe).toList();
    }

    Findings of(RunReport run, List<HeatRow> links, List<HeatRow> disks) {
        if (!run.succeeded()) {
            return new Findings(List.of("This run failed, so its times are no measure of the night."), List.of());
        }
        List<String> causes = new ArrayList<>();
        List<String> remedies = new ArrayList<>();
        run.jobs().stream()
                .max(Comparator.comparingDouble(JobSpan::endS))
                .ifPresent(last -> causes.add(describeLast(last, run)));
        causes.addAll(describeBusiest("link", links));
        causes.addAll(describeBusiest("disk or group of disks", disks));
        List<String> weakAndFull = Stream.concat(links.stream(), disks.stream())
                .filter(row -> row.capacityWhenFull() < 1 && row.fullShare() >= LONG_SHARE)
                .map(HeatRow::name)
                .toList();
        if (!weakAndFull.isEmpty()) {
            remedies.add("Restoring what had lost capacity and was full for long: " + some(weakAndFull, ", ") + ".");
        }
        if (!floors.isEmpty()) {
            addBoundRemedies(run.makespanS(), remedies);
        }
        return new Findings(causes, remedies);
    }

    private void addBoundRemedies(double makespanS, List<String> remedies) {
        Bound.Floor highest = floors.get(0);
        if (makespanS > NEAR_BOUND * highest.seconds()) {
            remedies.add("A better schedule, by at most " + seconds(makespanS - highest.seconds())
                    + ". The bound leaves out seeks, waits for task slots and events, so not all of that can be had.");
        }
        String change =
                switch (highest.kind()) {
                    case DISK -> "a faster disk at " + highest.where() + ", or striping that host's disks";
                    case HOST_DISKS -> "more or faster disks in " + highest.where();
                    case HOST_LINK -> "a faster link for " + highest.where() + ", or less skew";
                    case RACK_LINKS -> "faster uplinks for " + highest.where();
                    case CHAIN -> "shorter or earlier jobs along " + highest.where();
                };
        remedies.add("To end before " + seconds(highest.seconds()) + " takes " + change + ".");
    }

    /** Follows the predecessor that ended last, for as long as that is what the job was waiting for. */
    private String describeLast(JobSpan last, RunReport run) {
        Map<String, JobSpan> spans = run.jobs().stream().collect(toMap(JobSpan::name, job -> job, (a, b) -> a));
        Map<String, Job> byName = jobs.stream().collect(toMap(Job::name, job -> job, (a, b) -> a));
        Deque<String> earlier = new ArrayDeque<>();
        for (Job job = byName.get(last.name()); job != null; ) {
            double submitS = (double) job.submitNanos() / 1e9;
            Optional<JobSpan> awaited = job.after().stream()
                    .flatMap(
                            index -> Stream.ofNullable(spans.get(jobs.get(index).name())))
                    .filter(span -> span.endS() > submitS)
                    .max(Comparator.comparingDouble(JobSpan::endS));
            awaited.ifPresent(span -> earlier.add(span.name() + " (" + seconds(span.endS() - span.startS()) + ")"));
            job = awaited.map(span -> byName.get(span.name())).orElse(null);
        }
        return "The last job was " + last.name() + ", from " + seconds(last.startS()) + " to " + seconds(last.endS())
                + "."
                + (earlier.isEmpty()
                        ? ""
                        : " It had to wait for " + some(List.copyOf(earlier), ", which followed ") + ".");
    }

    private static List<String> describeBusiest(String kind, List<HeatRow> rows) {
        List<String> full = rows.stream()
                .filter(row -> row.fullShare() >= LONG_SHARE)
                .sorted(Comparator.comparingDouble(row -> -row.fullShare()))
                .limit(3)
                .map(row -> row.name() + " was full for " + percent(row.fullShare()) + " of the night"
                        + (row.capacityWhenFull() < 1
                                ? ", with " + percent(row.capacityWhenFull()) + " of its rate left."
                                : "."))
                .toList();
        return !full.isEmpty()
                ? full
                : rows.stream()
                        .max(Comparator.comparingDouble(HeatRow::meanUse))
                        .map(row -> "The busiest " + kind + ", " + row.name() + ", averaged " + percent(row.meanUse())
                                + " of its rate.")
                        .stream()
                        .toList();
    }

    private static String describe(Event event) {
        Effect effect = event.effect();
        String what;
        if (effect instanceof Effect.Capacity capacity) {
            what = effect.target() + " keeps " + percent(capacity.share()) + " of its rate";
        } else if (effect instanceof Effect.Background background) {
            what = "other traffic takes " + percent(background.share()) + " of " + effect.target();
        } else {
            what = ((Effect.Fault) effect).kind() + " " + effect.target();
        }
        return "From " + seconds(event.at().toMillis() / 1e3)
                + event.until()
                        .map(end -> " to " + seconds(end.toMillis() / 1e3))
                        .orElse(" on") + ": " + what + ".";
    }

    private static String some(List<String> items, String separator) {
        return items.stream().limit(LISTED_MAX).collect(joining(separator))
                + (items.size() > LISTED_MAX ? ", and " + (items.size() - LISTED_MAX) + " more" : "");
    }

    private static String seconds(double seconds) {
        return String.format(Locale.ROOT, "%,.1f\u00a0s", seconds);
    }

    private static String percent(double share) {
        return Math.round(100 * share) + "%";
    }
}
