package io.foreflow.eventlogs;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Finds the stage that wrote a shuffle. A log gives no shuffle's number, so it goes by time and size. */
public record MapStages(List<SparkApplication> applications) {
    /** Allows for the difference between two machines' clocks, and for an agent that sees a file late. */
    private static final long APART_MILLIS = 5000;

    /** Maps that ran twice, or that no agent saw, make the sizes differ. */
    private static final double APART_SHARE = 0.1;

    /** Empty unless one stage fits, or all that fit best belong to one query. */
    public Optional<Stage> find(String applicationId, long firstSeenMillis, long writtenBytes) {
        Comparator<Stage> byFit = Comparator.comparingLong(stage -> misfitBytes(stage, writtenBytes));
        List<Stage> fitting = applications.stream()
                .filter(application -> application.id().startsWith(applicationId + " "))
                .flatMap(application -> application.stages().stream())
                .filter(stage -> stage.submitMillis - APART_MILLIS <= firstSeenMillis
                        && firstSeenMillis <= stage.endMillis() + APART_MILLIS)
                .filter(stage -> (double) misfitBytes(stage, writtenBytes) < APART_SHARE * (double) writtenBytes)
                .toList();
        return fitting.stream()
                .min(byFit.thenComparingLong(stage -> Math.abs(stage.submitMillis - firstSeenMillis)))
                .filter(best -> fitting.stream()
                        .allMatch(other ->
                                byFit.compare(other, best) > 0 || other.query().equals(best.query())));
    }

    private static long misfitBytes(Stage stage, long writtenBytes) {
        return Math.abs(stage.total(Stage.Task::writtenBytes) - writtenBytes);
    }
}
