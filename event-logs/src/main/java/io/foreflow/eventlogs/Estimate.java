package io.foreflow.eventlogs;

import io.foreflow.common.settings.Size;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Says from tasks' waits how much there is for Foreflow to gain. A log shows no disk, so its figures are upper limits. */
final class Estimate {
    /** From this size a block costs a hard disk under a sixth more than its bytes do. */
    private static final long LARGE_BLOCK_BYTES = 10_000_000;
    /** A busy server explains a shorter wait for each block as well as disks do, whose read-ahead serves several at one seek. */
    private static final double SEEK_MIN_S = 0.002;
    /** Under this share of the tasks' time, a wait is not worth a new service. */
    private static final double NOTABLE_SHARE = 0.1;
    /** Time off the processor has many causes beside disks, so it takes more of that. */
    private static final double NOTABLE_IDLE_SHARE = 0.25;

    private static final int STAGES_NAMED = 3;

    /** What a stage's shuffle blocks were like. */
    enum Blocks {
        SMALL_AND_SLOW,
        SMALL_AND_QUICK,
        LARGE,
        SERVED_OTHERWISE
    }

    /** A stage that has ended, with its application's name and id. */
    record Named(String application, String id, Stage stage, ShuffleSetup setup) {
        Optional<String> otherService() {
            return stage.allReadBytes() > 0 || stage.metric(Metric.FETCH_WAIT_MILLIS) > 0
                    ? setup.otherServiceOf(stage)
                    : Optional.empty();
        }

        double seconds(Metric millis) {
            return stage.metric(millis) / 1e3;
        }

        long blockBytes() {
            return stage.metric(Metric.REMOTE_BYTES) / Math.max(1, stage.metric(Metric.REMOTE_BLOCKS));
        }

        /** Spark does not time reads of the task's own host's blocks. They count as others do, as far as idle time allows. */
        double blocksWaitS() {
            double remoteS = seconds(Metric.FETCH_WAIT_MILLIS);
            if (otherService().isPresent() && stage.metric(Metric.INPUT_BYTES) <= stage.allReadBytes()) {
                // Another service's reader need not time its waits.
                return Math.max(remoteS, offProcessorS());
            }
            double localS = remoteS
                    * (double) stage.metric(Metric.LOCAL_BYTES)
                    / (double) Math.max(1, stage.metric(Metric.REMOTE_BYTES));
            return Math.max(remoteS, Math.min(remoteS + localS, offProcessorS()));
        }

        Blocks blocks() {
            if (otherService().isPresent()) {
                return Blocks.SERVED_OTHERWISE;
            } else if (blockBytes() >= LARGE_BLOCK_BYTES) {
                return Blocks.LARGE;
            }
            return seconds(Metric.FETCH_WAIT_MILLIS) - stage.warmUpMillis() / 1e3
                            >= SEEK_MIN_S * (double) stage.metric(Metric.REMOTE_BLOCKS)
                    ? Blocks.SMALL_AND_SLOW
                    : Blocks.SMALL_AND_QUICK;
        }

        /** Nor does it time tables, spills or all writes, so the rest of the time off the processor may be theirs. */
        double untimedS() {
            boolean usesDisks = Stream.of(
                            Metric.INPUT_BYTES,
                            Metric.LOCAL_BYTES,
                            Metric.SPILLED_BYTES,
                            Metric.WRITTEN_BYTES,
                            Metric.OUTPUT_BYTES)
                    .anyMatch(bytes -> stage.metric(bytes) > 0);
            return usesDisks ? Math.max(0, offProcessorS() - blocksWaitS()) : 0;
        }

        private double offProcessorS() {
            return seconds(Metric.RUN_MILLIS)
                    - stage.metric(Metric.PROCESSOR_NANOS) / 1e9
                    - stage.abortedMillis() / 1e3
                    - seconds(Metric.COLLECTION_MILLIS);
        }
    }

    /**
     * One application. The shares are of its tasks' time.
     *
     * @param seconds for how long any of its stages ran
     * @param savedMaxSeconds how much less that would be if each stage shrank by its tasks' waits for small, slow blocks
     */
    record Job(
            String id,
            String name,
            double seconds,
            double savedMaxSeconds,
            double smallBlocksShare,
            double otherBlocksShare,
            double untimedShare) {}

    private static final String JOB_ROW = "%8s %8s %6s %6s %6s  %s";

    private final List<Named> stages;
    private final boolean lacksMost;
    private final double runS;

    /** {@code lacksMost} says that most logs or stages could not be counted. */
    Estimate(List<Named> stages, boolean lacksMost) {
        this.lacksMost = lacksMost;
        this.stages = stages;
        runS = sum(named -> named.seconds(Metric.RUN_MILLIS));
    }

    /** The last one is the answer. */
    List<String> lines() {
        double small = shareOf(Blocks.SMALL_AND_SLOW);
        List<String> lines = new ArrayList<>();
        lines.add(String.format(JOB_ROW, "ran", "to gain", "small", "other", "idle", "job"));
        jobs().forEach(job -> lines.add(String.format(
                JOB_ROW,
                span(job.seconds),
                span(job.savedMaxSeconds),
                percent(job.smallBlocksShare),
                percent(job.otherBlocksShare),
                percent(job.untimedShare),
                job.name + " (" + job.id + ")")));
        lines.add("");
        lines.addAll(List.of(
                String.format(
                        Locale.ROOT,
                        "%,d stage(s) read %s of input and %s of shuffles. Of their tasks' %,.0f s:",
                        stages.size(),
                        size(sum(named -> named.stage.metric(Metric.INPUT_BYTES))),
                        size(sum(named -> named.stage.allReadBytes())),
                        runS),
                percent(small) + " went on waiting for small shuffle blocks that came slowly",
                percent(shareOf(Blocks.SMALL_AND_QUICK))
                        + " on small ones that came in under 2 ms each, or slowly only while executors were new",
                percent(shareOf(Blocks.LARGE)) + " on large ones"));
        if (shareOf(Blocks.SERVED_OTHERWISE) > 0) {
            lines.add(percent(shareOf(Blocks.SERVED_OTHERWISE))
                    + " on shuffles that another service or push-based shuffle may have served");
        }
        lines.add(percent(untimedShare()) + " was other time off the processor, in stages that read or wrote files");
        lines.add("");
        if (small >= NOTABLE_SHARE) {
            lines.add("These waited longest for small blocks:");
            stages.stream()
                    .filter(named -> named.blocks() == Blocks.SMALL_AND_SLOW && named.blocksWaitS() > 0)
                    .sorted(Comparator.comparingDouble(Named::blocksWaitS).reversed())
                    .limit(STAGES_NAMED)
                    .forEach(named -> lines.add(String.format(
                            Locale.ROOT,
                            "  %,.0f s for blocks of %s: %s, stage %d, %s",
                            named.blocksWaitS(),
                            size((double) named.blockBytes()),
                            named.application,
                            named.stage.id,
                            named.stage.query())));
            lines.add("");
        }
        lines.add(answer());
        return lines;
    }

    /** Those with the most to save come first. */
    List<Job> jobs() {
        return stages.stream().collect(Collectors.groupingBy(Named::id)).values().stream()
                .map(own -> new Estimate(own, false).asJob())
                .sorted(Comparator.comparingDouble(Job::savedMaxSeconds)
                        .thenComparingDouble(Job::seconds)
                        .reversed()
                        .thenComparing(Job::id))
                .toList();
    }

    private Job asJob() {
        double seconds = 0;
        double savedSeconds = 0;
        long reachedMillis = 0;
        for (Named named : stages.stream()
                .filter(each -> each.stage.submitMillis > 0)
                .sorted(Comparator.comparingLong(each -> each.stage.submitMillis))
                .toList()) {
            // Stages that run side by side count once.
            double addedS =
                    Math.max(0, named.stage.endMillis() - Math.max(reachedMillis, named.stage.submitMillis)) / 1e3;
            reachedMillis = Math.max(reachedMillis, named.stage.endMillis());
            seconds += addedS;
            if (named.blocks() == Blocks.SMALL_AND_SLOW) {
                savedSeconds += Math.max(0, named.stage.endMillis() - named.stage.submitMillis)
                        / 1e3
                        * Math.min(1, named.blocksWaitS() / named.seconds(Metric.RUN_MILLIS));
            }
        }
        double small = shareOf(Blocks.SMALL_AND_SLOW);
        return new Job(
                stages.get(0).id.strip(),
                stages.get(0).application,
                seconds,
                Math.min(seconds, savedSeconds),
                small,
                sum(Named::blocksWaitS) / runS - small,
                untimedShare());
    }

    private static String span(double seconds) {
        Duration span = Duration.ofSeconds(Math.round(seconds));
        return String.format(Locale.ROOT, "%d:%02d:%02d", span.toHours(), span.toMinutesPart(), span.toSecondsPart());
    }

    String answer() {
        double small = shareOf(Blocks.SMALL_AND_SLOW);
        double quick = shareOf(Blocks.SMALL_AND_QUICK);
        double otherwise = shareOf(Blocks.SERVED_OTHERWISE);
        double untimed = untimedShare();
        double all = sum(Named::blocksWaitS) / runS + untimed;
        if (small >= NOTABLE_SHARE) {
            return "Worth a trial, if shuffles lie on hard disks or on volumes that are limited in operations. With no wait for those"
                    + " small blocks, tasks would be " + times(small)
                    + ". Foreflow gains a part of that, and none if a busy server or network caused the waits.";
        } else if (untimed >= Math.max(NOTABLE_IDLE_SHARE, small + quick + otherwise)) {
            return "Perhaps. If the tasks' time off the processor went on the cluster's own hard disks,"
                    + " they could be at most " + times(all - otherwise)
                    + ". Object storage, Python and a lack of cores look the same, and gain nothing.";
        } else if (small + quick + otherwise >= NOTABLE_SHARE) {
            return otherwise > quick
                    ? "Cannot tell. Foreflow does nothing for shuffles that another service holds, and little for merged ones."
                            + " Try the logs of a run with Spark's own shuffle."
                    : "Cannot tell. Such waits can be for disks, for a busy server or for new executors."
                            + " Run a night in observe mode, and 'foreflow verdict' measures the disks.";
        } else if (lacksMost) {
            return "Cannot tell. Too much of these logs is left out.";
        } else if (all >= NOTABLE_SHARE) {
            return "Probably not. Tasks spent little time on small blocks, whose seeks Foreflow saves. If slow disks or weak"
                    + " uplinks caused their other waits, which a log does not show, they could be at most "
                    + times(all) + ".";
        }
        return "No. These tasks hardly wait for their reads.";
    }

    private double shareOf(Blocks kind) {
        return sum(named -> named.blocks() == kind ? named.blocksWaitS() : 0) / runS;
    }

    private double untimedShare() {
        return sum(Named::untimedS) / runS;
    }

    private double sum(ToDoubleFunction<Named> measure) {
        return stages.stream().mapToDouble(measure).sum();
    }

    private static String times(double waitShare) {
        return String.format(Locale.ROOT, "%.1f times as fast", 1 / Math.max(0.01, 1 - waitShare));
    }

    private static String percent(double share) {
        return String.format(Locale.ROOT, "%5d%%", Math.round(100 * share));
    }

    private static String size(double bytes) {
        return new Size(Math.round(bytes)).rounded();
    }
}
