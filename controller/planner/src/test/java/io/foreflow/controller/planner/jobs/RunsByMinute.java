package io.foreflow.controller.planner.jobs;

import io.foreflow.wire.JobRun;

/** Times and runs, in minutes from tonight's start. */
final class RunsByMinute {
    static final int DAY = 1440;

    private RunsByMinute() {}

    /** One whose end is 0 is still running. */
    static JobRun.Builder run(String name, int startMinute, int endMinute) {
        return JobRun.newBuilder()
                .setId(name + startMinute)
                .setName(name)
                .setStartMillis(millis(startMinute))
                .setEndMillis(endMinute == 0 ? 0 : millis(endMinute));
    }

    static long millis(int minute) {
        return 60_000 * (1000L * DAY + minute);
    }
}
