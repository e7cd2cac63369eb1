package io.foreflow.controller.planner.jobs;

import static java.util.stream.Collectors.joining;

import io.foreflow.controller.planner.jobs.Tonight.Part;
import io.foreflow.wire.JobRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Says which jobs hold up a {@link Forecast} or are left out of it, and which links of a chain are guesses. */
final class Caveats {
    private static final int NAMED_MAX = 6;

    /** Every job is queued for a moment. */
    private static final double QUEUED_NOTABLE_SECONDS = 60;

    private final List<String> sentences;

    private Caveats(List<String> warnings) {
        sentences = new ArrayList<>(warnings);
    }

    /** @param unknown the runs that have not ended, and have no part in tonight */
    static List<String> of(
            List<String> warnings, Tonight tonight, List<JobRun> unknown, List<Part> path, List<JobRule> rules) {
        Caveats caveats = new Caveats(warnings);
        Map<String, List<String>> byWhat = new TreeMap<>();
        for (Part part : tonight.parts) {
            describe(part, tonight).ifPresent(what -> byWhat.computeIfAbsent(what, key -> new ArrayList<>())
                    .add(part.job.identity.toString()));
        }
        byWhat.forEach(caveats::name);
        caveats.name(
                "Failed, and not among tonight's usual jobs",
                Forecast.failedUnknown(tonight, rules).map(JobRun::getName).toList());
        if (!tonight.parts.isEmpty()) {
            caveats.name(
                    "Not counted, since they are not among tonight's usual jobs. Nothing says when they will end",
                    unknown.stream()
                            .filter(run -> !tonight.routine.longLived.includesAt(run, tonight.nowMillis))
                            .map(JobRun::getName)
                            .distinct()
                            .toList());
        }
        if (tonight.routine.learntNights.size() == 1) {
            caveats.sentences.add(
                    "One night cannot tell the jobs that recur from one-off jobs, so all of its jobs are expected");
        }
        int begun = (int) path.stream().takeWhile(part -> !part.needsStart()).count();
        return withUnprovenLinks(
                caveats.sentences,
                path.stream().skip(Math.max(0, begun - 1)).map(part -> part.job).toList());
    }

    private static Optional<String> describe(Part part, Tonight tonight) {
        String fate = part.isCounted ? "and counted as if they started now" : "and no longer counted";
        return switch (part.state) {
            case FAILED ->
                Optional.of((RunLog.isSettled(part.sample()) ? "Failed, " : "Listed by no source any more, ") + fate);
            case QUEUED ->
                Optional.of("Still queued, so the forecast slips until they are launched")
                        .filter(what -> -tonight.secondsTo(part.sample().getStartMillis()) > QUEUED_NOTABLE_SECONDS);
            case WAITING -> {
                if (part.isCounted && part.earlyRun.isPresent()) {
                    yield Optional.of(
                            "Started early, and still expected at the usual time. The range allows for a move too");
                }
                boolean isFirstInLine = part.isOverdue() && !tonight.anyPredecessor(part, Part::isToCome);
                yield Optional.of((part.isPassed ? "Passed by the jobs after them, " : "Overdue, ") + fate)
                        .filter(what -> part.job.isExpected && (isFirstInLine || !part.isCounted));
            }
            case RUNNING, DONE -> Optional.empty();
        };
    }

    /** @param chain each job after the one that it is taken to wait for */
    static List<String> withUnprovenLinks(List<String> others, List<RecurringJob> chain) {
        Caveats caveats = new Caveats(others);
        caveats.name(
                "These dependencies are not proven, since the clock or another job may have set the starts",
                IntStream.range(1, chain.size())
                        .filter(i -> chain.get(i).isUnproven(chain.get(i - 1)))
                        .mapToObj(i -> chain.get(i).identity + " after " + chain.get(i - 1).identity)
                        .toList());
        return caveats.sentences;
    }

    private void name(String what, List<String> names) {
        if (!names.isEmpty()) {
            sentences.add(what + ": " + names.stream().limit(NAMED_MAX).collect(joining(", "))
                    + (names.size() > NAMED_MAX ? " and " + (names.size() - NAMED_MAX) + " more" : ""));
        }
    }
}
