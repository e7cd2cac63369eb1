package io.foreflow.controller.planner.jobs;

import java.util.List;

/**
 * One task or DAG as its scheduler has described it, for people.
 *
 * @param state {@code waiting}, {@code running}, {@code failed} or {@code done}, or {@code silent} if it sends no events
 * @param seconds how long its last run took, if that has succeeded and it has not started again, and otherwise 0
 * @param secondsAfter the longest chain of tasks that wait for it
 * @param after the tasks that it waits for
 * @param applications the ids of those that it has submitted and that have not ended
 */
public record ScheduledTask(
        String namespace,
        String name,
        String state,
        double seconds,
        double secondsAfter,
        List<String> after,
        List<String> applications) {}
