package io.foreflow.controller.planner.order;

import io.foreflow.controller.planner.demand.DiskReadings;
import io.foreflow.controller.planner.demand.ShuffleState;
import java.util.Arrays;
import java.util.List;

/**
 * Decides when disks read the small blocks of reducers that have just started. Hosts read them in runs, in the order in
 * which they hear of the reducers, and hold each run in memory until its reducers have been to every other disk too. So a
 * shuffle whose slowest disk has a backlog is put off everywhere, and leaves the memory to shuffles that can use it now.
 */
public final class RunOrder {
    /** The part of the backlog by which a shuffle is put off. With all of it, other disks would come to it too late. */
    private static final double DELAY_SHARE = 0.5;

    /** Likewise of its slack, so that urgent shuffles pass others. With more, the order would change too often. */
    private static final double SLACK_SHARE = 0.05;

    /** Hosts hold fetches while their runs wait, and must not hold them until they are overdue. */
    private static final double DELAY_MAX_SECONDS = 20;

    private RunOrder() {}

    /** Call it each round. */
    public static void update(List<ShuffleState> active, DiskReadings disks) {
        int firstTier = active.stream().mapToInt(shuffle -> shuffle.tier).min().orElse(0);
        double[] runSeconds = new double[disks.end()];
        Arrays.setAll(runSeconds, disks::runSeconds);
        for (ShuffleState shuffle : active) {
            double backlogSeconds = 0;
            for (int part = 0; part < shuffle.held.partCount; part++) {
                backlogSeconds = Backlog.greater(backlogSeconds, runSeconds[shuffle.held.disks[part]]);
            }
            double seconds =
                    Math.min(DELAY_MAX_SECONDS, DELAY_SHARE * backlogSeconds + SLACK_SHARE * shuffle.slackSeconds);
            shuffle.runDelayMillis = (int) (1000 * (seconds + (shuffle.tier > firstTier ? DELAY_MAX_SECONDS : 0)));
        }
    }
}
