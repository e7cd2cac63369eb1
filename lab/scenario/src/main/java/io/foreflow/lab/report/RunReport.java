package io.foreflow.lab.report;

import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * One policy's run, as {@code report.json} has it. Bytes are as the scenario states them, before {@code scale}.
 *
 * @param counts further figures by their key in the file, such as {@code read_ahead_unused_bytes}
 */
public record RunReport(
        String policy,
        @Nullable Double boundS,
        List<JobSpan> jobs,
        Delivery delivery,
        Prediction prediction,
        Placement placement,
        List<String> violations,
        boolean emulationValid,
        Map<String, Number> counts,
        Loads loads) {
    /** If switches wait for a core for more of the time, fetches' round trips grow enough to slow the night. */
    public static final double CORE_WAIT_NOTABLE = 0.25;

    /** From when the job might start until its end, in seconds from time 0. */
    public record JobSpan(String name, double startS, double endS, boolean failed) {}

    /** What the reducers got. */
    public record Delivery(long bytesExpected, long bytesVerified, int mapsRerun, double fetchWaitMaxS) {}

    /** Zero for a policy that predicts nothing. */
    public record Prediction(double predictedShare, double predictedPrecision) {
        public static final Prediction NONE = new Prediction(0, 0);
    }

    /** What the switches saw. */
    public record Placement(
            double placedShare,
            double standingPlanShare,
            @Nullable Double fallbackMaxMs,
            int rulesPeak,
            long ruleOverflows,
            long moves) {
        public static final Placement NONE = new Placement(0, 0, null, 0, 0, 0);
    }

    /** The use of every link and disk over time. Keep to a few hundred steps. */
    public record Loads(double stepS, List<Load> parts) {
        public static final Loads NONE = new Loads(1, List.of());
    }

    /**
     * Both arrays are by step.
     *
     * @param shares of its nominal rate, which it delivered to the jobs
     * @param busyShares of the time. For a disk that includes seeks, and a link's are its {@code shares}.
     */
    public record Load(Part part, float[] shares, float[] busyShares) {}

    /** Whether the machine, and not the model, set the pace. */
    public boolean wasSlowed() {
        return !emulationValid || counts.getOrDefault("core_wait_share", 0).doubleValue() > CORE_WAIT_NOTABLE;
    }

    public double makespanS() {
        return jobs.stream().mapToDouble(JobSpan::endS).max().orElse(0);
    }

    /** Of the jobs that finished. */
    public double jobMeanS() {
        return finishedTimesS().average().orElse(0);
    }

    /** By nearest rank. */
    public double jobP95S() {
        double[] times = finishedTimesS().sorted().toArray();
        return times.length == 0 ? 0 : times[(int) Math.ceil(0.95 * times.length) - 1];
    }

    public long jobsFailed() {
        return jobs.stream().filter(JobSpan::failed).count();
    }

    /** Whether every job ended, every byte was right and every promise held. */
    public boolean succeeded() {
        return jobsFailed() == 0 && delivery.bytesVerified() == delivery.bytesExpected() && violations.isEmpty();
    }

    private DoubleStream finishedTimesS() {
        return jobs.stream().filter(job -> !job.failed()).mapToDouble(job -> job.endS() - job.startS());
    }
}
