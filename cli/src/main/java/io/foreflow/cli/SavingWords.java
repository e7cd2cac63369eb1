package io.foreflow.cli;

import static io.foreflow.cli.ClockTimes.span;

import io.foreflow.controller.planner.jobs.NightReport;
import io.foreflow.controller.planner.jobs.NightReport.Earlier;
import io.foreflow.controller.planner.jobs.NightReport.Saved;
import io.foreflow.controller.planner.jobs.Savings.Figure;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What {@code night} says of the time that Foreflow saved. */
final class SavingWords {
    private static final String UNCOUNTED = "some hosts' disks, as on ZFS or an overlay";

    private SavingWords() {}

    /** A paragraph. */
    static String of(NightReport night) {
        Comparison clock = Comparison.of(night);
        return "\n" + estimate(night.saved(), clock) + "\n" + clock.words(night.saved());
    }

    /** For the end of a night's line. */
    static String inBrief(Saved saved) {
        if (saved.watchedJobs() == 0) {
            return "";
        }
        if (saved.unmanaged()) {
            return ", unmanaged";
        }
        return ", an estimated " + span(saved.time().seconds()) + " saved"
                + (saved.time().partial() ? " at the disks that are counted" : "");
    }

    private static String estimate(Saved saved, Comparison clock) {
        Figure time = saved.time();
        String gap = saved.unwatchedJobs() == 0
                ? ""
                : " That may leave out the time of " + saved.unwatchedJobs()
                        + " job(s), which began before the leading controller was watching.";
        if (saved.watchedJobs() == 0) {
            return "Saved: not known, since no leader has heard from agents for the whole of a job.";
        } else if (saved.unmanaged()) {
            return "Saved: nothing, since no agent was active." + gap;
        }
        if (saved.unmanagedJobs() > 0) {
            gap += " No agent was active for " + saved.unmanagedJobs() + " of the jobs.";
        }
        if (time.partial() && time.seconds() < 1) {
            return "Saved: Foreflow cannot tell, since Linux does not count the reads of " + UNCOUNTED + "." + gap;
        } else if (time.partial()) {
            gap += " The estimate leaves out " + UNCOUNTED + ".";
        }
        if (clock.contradicts(time)) {
            return "Saved: Foreflow cannot tell. It estimates " + span(time.seconds())
                    + " at the disks, but the lengths of the nights do not bear such estimates out." + gap;
        } else if (time.seconds() < 1) {
            return "Saved: nothing at the disks, since they were not kept busy by seeks that Foreflow could spare them."
                    + gap;
        }
        String range = "about " + span(time.seconds()) + ", between " + span(time.leastSeconds()) + " and "
                + span(time.mostSeconds());
        return (clock.hasMeasuredTonight()
                        ? "Saved: " + range + "."
                        : "Saved: Foreflow cannot tell yet. It estimates " + range + ", if the disks seek."
                                + " On flash, or on hosts that are short of cores, it may be nothing.")
                + gap
                + "\n  That is estimated from the seeks that long reads spared busy disks, and counts no gain from order or paths."
                + "\n  The night ends that much sooner only if its last jobs waited for the earlier work, and not for the clock.";
    }

    /** Sets the estimates against what the clock showed on nights with no active agent. A night that was partly managed is of neither kind. */
    private record Comparison(List<Earlier> unmanaged, List<Earlier> managed, Optional<Earlier> managedTonight) {
        static Comparison of(NightReport night) {
            Optional<Earlier> tonight = Optional.of(new Earlier(
                            night.startMillis(),
                            night.endMillis(),
                            (int) (night.saved().watchedJobs() + night.saved().unwatchedJobs()),
                            night.saved()))
                    .filter(whole -> night.jobsToCome() == 0
                            && night.timeline().stream().allMatch(run -> run.longLived() || run.endMillis() != 0));
            List<Earlier> nights =
                    Stream.concat(night.earlier().stream(), tonight.stream()).toList();
            return new Comparison(
                    nights.stream().filter(each -> each.saved().unmanaged()).toList(),
                    nights.stream().filter(Comparison::isManaged).toList(),
                    tonight.filter(each -> isManaged(each) && !mayBeCutShort(night)));
        }

        /** Whether the last run of any of its jobs has failed. */
        private static boolean mayBeCutShort(NightReport night) {
            return night.timeline().stream()
                    .filter(run -> !run.longLived())
                    .collect(
                            Collectors.toMap(NightReport.Run::name, NightReport.Run::failed, (earlier, later) -> later))
                    .containsValue(true);
        }

        private static boolean isManaged(Earlier night) {
            return night.saved().watchedJobs() > 0 && night.saved().unmanagedJobs() == 0;
        }

        boolean hasMeasuredTonight() {
            return !unmanaged.isEmpty() && managedTonight.isPresent();
        }

        /** Whether the saving by the clock lies outside the range by a second or more, for tonight or for the mean night. */
        boolean contradicts(Figure tonight) {
            return Stream.of(managed, managedTonight.stream().toList())
                    .filter(nights -> !nights.isEmpty() && !unmanaged.isEmpty())
                    .anyMatch(nights -> {
                        double seconds = mean(unmanaged, SavingWords::seconds) - mean(nights, SavingWords::seconds);
                        // A night that was longer has saved nothing, too.
                        return (tonight.seconds() >= 1
                                        && seconds
                                                <= mean(nights, each -> each.saved()
                                                                .time()
                                                                .leastSeconds())
                                                        - 1)
                                || seconds
                                        >= mean(nights, each -> each.saved()
                                                        .time()
                                                        .mostSeconds())
                                                + 1;
                    });
        }

        String words(Saved tonight) {
            if (unmanaged.isEmpty()) {
                return tonight.watchedJobs() == 0
                        ? ""
                        : "  Foreflow cannot tell how the night's length has changed until you run one after 'foreflow mode observe --all'.\n";
            }
            return managed.isEmpty()
                    ? ""
                    : "  By the clock, " + describe(unmanaged, "unmanaged") + ", and " + describe(managed, "managed")
                            + ", with an estimated "
                            + span(mean(managed, each -> each.saved().time().seconds())) + " saved.\n";
        }
    }

    private static double seconds(Earlier night) {
        return (night.endMillis() - night.startMillis()) / 1e3;
    }

    private static String describe(List<Earlier> nights, String kind) {
        return "%d %s night(s) of about %d jobs took a mean of %s"
                .formatted(
                        nights.size(),
                        kind,
                        Math.round(mean(nights, Earlier::jobs)),
                        span(mean(nights, SavingWords::seconds)));
    }

    private static double mean(List<Earlier> nights, ToDoubleFunction<Earlier> measure) {
        return nights.stream().mapToDouble(measure).average().orElseThrow();
    }
}
