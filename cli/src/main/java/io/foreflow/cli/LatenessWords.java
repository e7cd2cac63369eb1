package io.foreflow.cli;

import static io.foreflow.cli.ClockTimes.moment;
import static io.foreflow.cli.ClockTimes.span;

import io.foreflow.common.model.Names;
import io.foreflow.controller.planner.jobs.Lateness;
import io.foreflow.controller.planner.jobs.Lateness.Cause;
import io.foreflow.controller.planner.jobs.NightReport;

/** The part of {@code foreflow night} that says how late the night was, and why. */
final class LatenessWords {
    private LatenessWords() {}

    static String of(NightReport night) {
        Lateness lateness = night.lateness();
        return deadline(night) + (lateness == null ? "" : tell(lateness));
    }

    private static String deadline(NightReport night) {
        if (night.deadlineMillis() == 0 || night.endMillis() == 0) {
            return "";
        }
        double lateSeconds = (night.endMillis() - night.deadlineMillis()) / 1e3;
        String due = moment(night.deadlineMillis());
        if (lateSeconds > 0) {
            return "LATE: The night's last job ended %s after the deadline, %s.%n".formatted(span(lateSeconds), due);
        }
        return night.summary().unfinishedJobs() > 0
                ? "The deadline is %s, and not every job has ended. See foreflow forecast.%n".formatted(due)
                : "The night's last job ended %s before the deadline, %s.%n".formatted(span(-lateSeconds), due);
    }

    private static String tell(Lateness lateness) {
        String end = "%nThe chain of jobs that ended last usually ends at %s. It was %s %s"
                .formatted(
                        moment(lateness.usualEndMillis()),
                        span(Math.abs(lateness.seconds())),
                        lateness.seconds() < 0 ? "early" : "late");
        if (lateness.causes().size() <= 1) {
            return end
                    + (lateness.causes().isEmpty()
                            ? ".\n"
                            : ", and no cause stands out. "
                                    + rest(lateness.causes().get(0)) + ".\n");
        }
        StringBuilder text = new StringBuilder(end + ":\n");
        for (Cause cause : lateness.causes()) {
            text.append("  %8s %4d%%  %s%n"
                    .formatted(
                            (Math.round(cause.seconds()) < 0 ? "-" : "") + span(Math.abs(cause.seconds())),
                            Math.round(100 * cause.seconds() / lateness.seconds()),
                            describe(cause)));
        }
        return text.toString();
    }

    private static String describe(Cause cause) {
        String what =
                switch (cause.kind()) {
                    case LATE_START -> "Late starts";
                    case QUEUEING -> "Queueing";
                    case RETRY -> "Retries";
                    case MORE_DATA -> "More data";
                    case DISK -> "The slow disk " + Names.masked(cause.hardware(), '?');
                    case UPLINK -> "The weak uplink " + Names.masked(cause.hardware(), '?');
                    case REST -> cause.seconds() < 0 ? "Made up elsewhere" : "The rest";
                };
        return cause.kind() == Lateness.Kind.REST && Math.round(cause.seconds()) <= 0
                ? what
                : what + ", most of all in " + job(cause);
    }

    private static String rest(Cause cause) {
        return "The most was lost in " + job(cause);
    }

    private static String job(Cause cause) {
        return Names.masked(cause.job() + " (" + cause.id() + ")", '?');
    }
}
