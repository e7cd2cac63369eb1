package io.foreflow.lab.traces;

import io.foreflow.eventlogs.Lines;
import io.foreflow.lab.traces.TracedJob.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The SWIM format. Each line has a job's name, submit second, gap, and input, shuffle and output bytes, and perhaps paths. */
final class SwimTrace {
    static final int FIELDS = 6;

    private static final int SHUFFLE = 4;
    private static final long MAP_INPUT_BYTES = 256L << 20;
    private static final long REDUCER_INPUT_BYTES = 1L << 30;
    private static final int TASKS_MAX = 1000;
    private static final long BYTES_MAX = 9_000_000_000_000_000L;
    private static final Duration MAP_TIME = Duration.ofSeconds(10);
    private static final Duration REDUCE_TIME = Duration.ofSeconds(5);

    private SwimTrace() {}

    static TracedNight read(Lines lines) {
        List<TracedJob> jobs = new ArrayList<>();
        Set<String> names = new HashSet<>();
        double[] sums = new double[FIELDS];
        do {
            String[] fields = lines.fields();
            // A number where a path may stand means that a space has split a name or a size.
            if (fields.length < FIELDS
                    || (fields.length > FIELDS && Lines.wholeIn(fields[FIELDS]).isPresent())) {
                throw lines.error("the line has " + fields.length + " columns, not " + FIELDS);
            }
            if (isTotal(fields, sums, names.size())) {
                throw lines.error("the line adds up those above it, so it is no job; delete it");
            }
            for (int column = 1; column < FIELDS; column++) {
                sums[column] += numberIn(fields[column]);
            }
            if (!names.add(fields[0])) {
                throw lines.error("there is already a job named '" + fields[0] + "'");
            }
            Duration submit = Duration.ofSeconds(lines.whole(fields[1], "the submit second", 366 * 86_400));
            long inputBytes = lines.whole(fields[3], "the input size", BYTES_MAX);
            long shuffleBytes = lines.whole(fields[SHUFFLE], "the shuffle size", BYTES_MAX);
            if (shuffleBytes > 0) {
                Phase maps = phase(Math.max(inputBytes, shuffleBytes), MAP_INPUT_BYTES, MAP_TIME);
                jobs.add(new TracedJob(
                        fields[0],
                        shuffleBytes,
                        submit,
                        List.of(),
                        maps,
                        phase(shuffleBytes, REDUCER_INPUT_BYTES, REDUCE_TIME)));
            }
        } while (lines.advance());
        return new TracedNight(
                List.of(
                        "The trace gives only times and sizes. Jobs with no shuffle are left out.",
                        "Assumed: a map for each 256MiB, a reducer for each 1GiB, at most " + TASKS_MAX
                                + " of each, and no skew.",
                        "The cluster is the default one; add a `cluster` section to describe yours."),
                List.of(),
                "",
                Optional.empty(),
                jobs);
    }

    /** A job's shuffle may happen to equal those before it, so the name or every other column must agree too. */
    private static boolean isTotal(String[] fields, double[] sums, int linesAbove) {
        IntPredicate isSum = column -> numberIn(fields[column]) == sums[column];
        return sums[SHUFFLE] > 0
                && isSum.test(SHUFFLE)
                && (fields[0].matches("(?i)(totals?|sum):?")
                        || (linesAbove > 1 && IntStream.range(1, FIELDS).allMatch(isSum)));
    }

    private static double numberIn(String field) {
        return Lines.wholeIn(field).orElse(0L).doubleValue();
    }

    private static Phase phase(long bytes, long bytesPerTask, Duration compute) {
        return new Phase(
                (int) Math.min(TASKS_MAX, (bytes + bytesPerTask - 1) / bytesPerTask), compute, List.of(), List.of());
    }
}
