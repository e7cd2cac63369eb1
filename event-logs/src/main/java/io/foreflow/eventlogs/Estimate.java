package io.foreflow.eventlogs;

import io.foreflow.common.settings.Size;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** Says from tasks' waits how much there is for Foreflow to gain. A log shows no disk, so its figures are upper limits. */
final class Estimate {
    /** From this size a block costs a hard disk under a sixth more than its bytes do. */
    private static final long LARGE_BLOCK_BYTES = 10_000_000;
    /** A task that waits less than this for each block waits for a busy server, and not for seeks. */
    private static final double SEEK_MIN_S = 0.002;
    /** Under this share of the tasks' time, a wait is not worth a new service. */
    private static final double NOTABLE_SHARE = 0.1;
    /** Time off the processor has many causes beside disks, so it takes more of that. */
    private static final double NOTABLE_IDLE_SHARE = 0.25;

    private static final int STAGES_NAMED = 3;

    /** A stage that has ended, with its application's name. */
    record Named(String application, Stage stage) {
        double seconds(Metric millis) {
            return stage.metric(millis) / 1e3;
        }

        long blockBytes() {
            return stage.metric(Metric.REMOTE_BYTES) / Math.max(1, stage.metric(Metric.REMOTE_BLOCKS));
        }

        /** Spark does not time reads of the task's own host's blocks. They count as others do, as far as idle time allows. */
        double blocksWaitS() {
            double remoteS = seconds(Metric.FETCH_WAIT_MILLIS);
            double localS = remoteS
                    * (double) stage.metric(Metric.LOCAL_BYTES)
                    / (double) Math.max(1, stage.metric(Metric.REMOTE_BYTES));
            return Math.max(remoteS, Math.min(remoteS + localS, offProcessorS()));
        }

        double seeksWaitS() {
            return slowSmallWaitS(stage.warmUpMillis());
        }

        /** What seems slow only with the executors' first waits. */
        double doubtfulWaitS() {
            return slowSmallWaitS(0) - seeksWaitS();
        }

        private double slowSmallWaitS(long excusedMillis) {
            boolean isSlow = seconds(Metric.FETCH_WAIT_MILLIS) - excusedMillis / 1e3
                    >= SEEK_MIN_S * (double) stage.metric(Metric.REMOTE_BLOCKS);
            return isSlow && blockBytes() < LARGE_BLOCK_BYTES ? blocksWaitS() : 0;
        }

        /** Nor does it time reads of tables, so all time off the processor may be theirs. */
        double untimedReadsS() {
            return stage.metric(Metric.INPUT_BYTES) > stage.metric(Metric.REMOTE_BYTES)
                            || (stage.metric(Metric.REMOTE_BYTES) == 0 && stage.metric(Metric.LOCAL_BYTES) > 0)
                    ? Math.max(0, offProcessorS() - blocksWaitS())
                    : 0;
        }

        private double offProcessorS() {
            return seconds(Metric.RUN_MILLIS)
                    - stage.metric(Metric.PROCESSOR_NANOS) / 1e9
                    - stage.abortedMillis() / 1e3
                    - seconds(Metric.COLLECTION_MILLIS);
        }
    }

    private final List<Named> stages;
    private final double runS;

    Estimate(List<Named> stages) {
        this.stages = stages;
        runS = sum(named -> named.seconds(Metric.RUN_MILLIS));
    }

    /** The last one is the answer. */
    List<String> lines() {
        double small = sum(Named::seeksWaitS) / runS;
        double doubtful = sum(Named::doubtfulWaitS) / runS;
        double other = Math.max(0, sum(Named::blocksWaitS) / runS - small - doubtful);
        double untimed = sum(Named::untimedReadsS) / runS;
        List<String> lines = new ArrayList<>(List.of(
                String.format(
                        Locale.ROOT,
                        "%,d stage(s) read %s of input and %s of shuffles. Of their tasks' %,.0f s:",
                        stages.size(),
                        size(sum(named -> named.stage.metric(Metric.INPUT_BYTES))),
                        size(sum(named -> named.stage.allReadBytes())),
                        runS),
                percent(small) + " went on waiting for small shuffle blocks that came slowly",
                percent(other) + " on waiting for large ones, or for ones that came too quickly for a seek",
                percent(untimed) + " was off the processor in stages that mostly read input or their own hosts' blocks",
                ""));
        if (doubtful > 0) {
            lines.add(
                    lines.size() - 1,
                    percent(doubtful) + " went on small blocks that came slowly only while executors were new");
        }
        if (small >= NOTABLE_SHARE) {
            lines.add("These waited longest for small blocks:");
            stages.stream()
                    .filter(named -> named.seeksWaitS() > 0)
                    .sorted(Comparator.comparingDouble(Named::seeksWaitS).reversed())
                    .limit(STAGES_NAMED)
                    .forEach(named -> lines.add(String.format(
                            Locale.ROOT,
                            "  %,.0f s for blocks of %s: %s, stage %d, %s",
                            named.seeksWaitS(),
                            size((double) named.blockBytes()),
                            named.application,
                            named.stage.id,
                            named.stage.query())));
            lines.add("");
        }
        lines.add(answer(small, doubtful, other, untimed));
        return lines;
    }

    private static String answer(double small, double doubtful, double other, double untimed) {
        if (small >= NOTABLE_SHARE) {
            return "Worth a trial, if shuffles lie on hard disks or on volumes that are limited in operations. With no wait for those"
                    + " small blocks, tasks would be " + times(small)
                    + ". Foreflow gains a part of that, and none if a busy server or network caused the waits.";
        } else if (untimed >= NOTABLE_IDLE_SHARE) {
            return "Perhaps. Tasks hardly waited for small blocks. If their time off the processor went on the cluster's own hard disks,"
                    + " they could be at most " + times(small + untimed)
                    + ". Object storage, Python and a lack of cores look the same, and gain nothing.";
        } else if (small + doubtful >= NOTABLE_SHARE) {
            return "Cannot tell. A new executor fetches slowly even from memory. Try the logs of longer jobs.";
        } else if (other >= NOTABLE_SHARE) {
            return "Probably not. These waits are not for seeks, so only choosing paths around weak or busy uplinks could help.";
        }
        return "No. These tasks hardly wait for their reads.";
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
