package io.foreflow.controller.planner.jobs;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;

import io.foreflow.controller.planner.jobs.JobNames.Identity;
import io.foreflow.wire.JobRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Says which jobs a {@link Forecast} leaves out or cannot place, and which links of a chain are guesses. */
final class Caveats {
    private static final int NAMED_MAX = 6;

    private Caveats() {}

    /**
     * @param likely tonight's runs, as {@link Routine#identify} has them
     * @param otherwise as {@link Routine#identifyOtherwise} does
     */
    static List<String> of(
            Tonight tonight, List<Stranger> strangers, Map<Identity, JobRun> likely, Map<Identity, JobRun> otherwise) {
        Map<Boolean, List<JobRun>> doubtful = likely.entrySet().stream()
                .filter(entry -> !entry.getValue().equals(otherwise.get(entry.getKey())))
                .collect(partitioningBy(
                        entry -> entry.getKey().occurrence() < 0, mapping(Map.Entry::getValue, toList())));
        List<String> caveats = new ArrayList<>();
        add(
                caveats,
                "Running, but not among tonight's usual jobs, so the night may end later",
                strangers.stream()
                        .filter(Stranger::isOfBatch)
                        .map(Stranger::run)
                        .toList());
        name(
                caveats,
                "Left out, since they have failed or are overdue. If they do run, the night may end later",
                tonight.parts.stream()
                        .filter(tonight::isMissed)
                        .map(Tonight.Part::name)
                        .toList());
        name(
                caveats,
                "Taken for a new name of a job with a deadline. If it is other work, that job has not run",
                tonight.parts.stream()
                        .filter(part -> part.borrowsDeadline)
                        .map(Tonight.Part::name)
                        .toList());
        add(
                caveats,
                "Early for the second night, and taken to have moved. The range allows for a run at the usual time too",
                doubtful.getOrDefault(false, List.of()));
        add(
                caveats,
                "Early, and still expected at the usual time. The range allows for a move too",
                doubtful.getOrDefault(true, List.of()));
        return caveats;
    }

    private static void add(List<String> caveats, String what, List<JobRun> runs) {
        name(caveats, what, runs.stream().map(JobRun::getName).distinct().toList());
    }

    /** @param chain each job before the one that it is taken to wait for */
    static List<String> withUnprovenLinks(List<String> others, List<RecurringJob> chain) {
        List<String> links = new ArrayList<>();
        for (int i = chain.size() - 1; i > 0; i--) {
            if (chain.get(i - 1).isUnproven(chain.get(i))) {
                links.add(chain.get(i - 1).identity + " after " + chain.get(i).identity);
            }
        }
        List<String> caveats = new ArrayList<>(others);
        name(
                caveats,
                "These dependencies are not proven, since the clock or another job may have set the starts",
                links);
        return caveats;
    }

    private static void name(List<String> caveats, String what, List<String> names) {
        if (!names.isEmpty()) {
            caveats.add(what + ": " + names.stream().limit(NAMED_MAX).collect(joining(", "))
                    + (names.size() > NAMED_MAX ? " and " + (names.size() - NAMED_MAX) + " more" : ""));
        }
    }
}
