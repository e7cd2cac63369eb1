package io.foreflow.controller.planner.jobs;

import io.foreflow.controller.planner.jobs.Tonight.Part;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plays the rest of tonight many times over, with each job's length drawn afresh, to see when it may end. The draws are
 * the same in each forecast, so that it moves only with the night. The constants are from journal/forecast.md.
 */
final class Outcomes {
    /** So many give the expected end. As many more also vary the night as a whole, and give the range. */
    private static final int HALF_MAX = 200;

    /** A night of over 20,000 jobs gets fewer, down to this many, so that their ends fit in 64 MB. */
    private static final int HALF_MIN = 20;

    private static final int ENDS_MAX = 8_000_000;

    /** The part of its learnt time that a shuffle takes on an idle cluster. */
    private static final double IDLE_STRETCH = 0.9;
    /** What a wholly busy cluster adds to that, in the mean, though the shuffle goes first. */
    private static final double CONTENTION = 0.6;
    /** It adds this part of the job's usual delay too. The rest came from having had time to spare. */
    private static final double USUAL_DELAY = 0.4;
    /** In lengths of the job. */
    private static final double USUAL_DELAY_MAX = 4;

    /** The deviation of the logarithm of the work that is left, for all that the routine lacks, such as new jobs. */
    private static final double NIGHT_VARIATION = 0.12;

    /** The chance that a running job's shuffles are not its usual ones. */
    private static final double OTHER_PLAN = 0.25;

    /** The chance that a job which has only just been given up does start, and that one which is late does not. */
    private static final double OTHER_FATE = 0.25;

    /** The deviation of a start that one night alone has shown, as a part of that night. */
    private static final double START_VARIATION_ASSUMED = 0.15;

    /** A start that varies less is set by the clock, and a few nights show all that it does. */
    private static final double CLOCK_DEVIATION_MAX_SECONDS = 20;

    /** For each job, the chance of being left out, and that of being held up for up to its length, beyond what was learnt. */
    private static final double MISHAP = 0.02;

    /** Which of a {@linkplain RecurringJob.Doubt doubt's} causes a job waits for. */
    enum Reading {
        EVERY_JOB,
        FIRST_CAUSE,
        LAST_CAUSE
    }

    private final Tonight tonight;
    private final Reading reading;
    private final Pressure pressure;
    private final int pairs;
    private final int half;
    private final int draws;
    /** By draw, the factor for that. */
    private final double[] nightFactors;
    /** By draw, for every job alike. The worst of hundreds of separate draws would be late, for one that slips is hurried. */
    private final double[] contentionFactors;
    /** By job and draw. For a job that does not run, it is when the jobs after it may start. */
    private final double[][] ends;

    private final double[] nightEnds;

    Outcomes(Tonight tonight, Reading reading, Pressure pressure) {
        this.tonight = tonight;
        this.reading = reading;
        this.pressure = pressure;
        pairs = Math.max(HALF_MIN, Math.min(HALF_MAX, ENDS_MAX / 2 / Math.max(1, tonight.parts.size()))) / 2;
        half = 2 * pairs;
        draws = 2 * half;
        nightFactors = new double[draws];
        contentionFactors = new double[draws];
        nightEnds = new double[draws];
        SplittableRandom random = new SplittableRandom(-1);
        Arrays.setAll(nightFactors, draw -> draw < half ? 1 : Math.exp(NIGHT_VARIATION * random.nextGaussian()));
        Arrays.setAll(contentionFactors, draw -> random.nextExponential());
        Arrays.setAll(
                nightEnds,
                draw -> pressure.leastSeconds() > 0
                        ? pressure.leastSeconds() * nightFactors[draw]
                        : tonight.lastEndSeconds);
        ends = new double[tonight.parts.size()][draws];
        tonight.parts.forEach(this::play);
    }

    Estimate night() {
        return estimate(nightEnds);
    }

    Estimate endOf(Part part) {
        return estimate(ends[part.job.index]);
    }

    /** The one that ends last, in the mean. */
    Optional<Part> lastOf(Stream<Part> parts) {
        return parts.max(Comparator.comparingDouble(
                part -> Arrays.stream(ends[part.job.index]).sum()));
    }

    private void play(Part part) {
        double[] end = ends[part.job.index];
        switch (part.state) {
            case ENDED -> {
                Arrays.fill(end, part.endSeconds);
                return;
            }
            case RUNNING -> {}
            case WAITING, LATE, ABSENT -> findReadiness(part, end);
        }
        boolean waits = part.run.isEmpty();
        double chance = waits ? part.chance * (1 - tonight.routine.leftOutShare) : 1;
        // It was given up for not having followed a job that it may not wait for.
        boolean mayYetCome =
                reading == Reading.LAST_CAUSE && chance == 0 && !part.isPassed && tonight.routine.expects(part.job);

        double contention =
                pressure.busyShare() * (CONTENTION + USUAL_DELAY * Math.min(USUAL_DELAY_MAX, part.job.usualDelay()));
        SplittableRandom random = new SplittableRandom(part.job.index);
        // It runs in just its share of the draws. By chance alone, half of all ranges would allow for its absence.
        int[] ranks = IntArrays.shuffle(IntStream.range(0, pairs).toArray(), new Random(random.nextLong()));
        double doubt = Math.sqrt(Routine.doubtAfter(part.job.runs.size()));
        double skew = Math.pow(tonight.routine.variation * doubt, 2) / 2;
        double deviation = 0;
        for (int draw = 0; draw < draws; draw++) {
            // Each second draw mirrors the one before, which takes most of the chance out of the median.
            // Only the range allows for lengths being skewed, so that a chain is expected to take the sum of its usual
            // lengths.
            deviation = draw % 2 == 0 ? tonight.routine.variation * random.nextGaussian() : -deviation;
            double stretch = IDLE_STRETCH + contention * contentionFactors[draw];
            double usualSeconds = part.left.computeSeconds() + stretch * part.left.aloneSeconds();
            double seconds = draw < half
                    ? usualSeconds * Math.max(0, 1 + deviation)
                    : drawLength(part, usualSeconds, Math.exp(deviation * doubt - skew) * nightFactors[draw], random);
            if (ranks[draw / 2 % pairs] < Math.round((draw < half ? chance : doubted(part, chance)) * pairs)
                    || (mayYetCome && end[draw] > 0)) {
                end[draw] = Math.max(0, end[draw] + (waits ? part.job.lagSeconds : 0)) + seconds;
                nightEnds[draw] = Math.max(nightEnds[draw], end[draw]);
            }
        }
    }

    private static double doubted(Part part, double chance) {
        if (part.mayYetStart) {
            return Math.max(chance, OTHER_FATE);
        }
        return switch (part.state) {
            case LATE -> chance * (1 - OTHER_FATE);
            case WAITING -> chance * (1 - MISHAP);
            default -> chance;
        };
    }

    private double drawLength(Part part, double usualSeconds, double factor, SplittableRandom random) {
        boolean byAge = part.run.isPresent() && random.nextDouble() < OTHER_PLAN;
        // Time that has passed with no sign of progress is as uncertain as the time to come.
        double spentSeconds = byAge ? part.ageSeconds : part.unmeasuredSeconds;
        double seconds =
                Math.abs(((byAge ? part.leftByAgeSeconds : usualSeconds) + spentSeconds) * factor - spentSeconds);
        if (random.nextDouble() < MISHAP + tonight.routine.failingShare) {
            seconds += random.nextDouble() * part.job.tookSeconds;
        }
        if (part.isReplaced) {
            // It may be another job altogether, which the usual one has yet to follow.
            seconds += random.nextBoolean() ? 0 : 2 * random.nextDouble() * tonight.routine.jobSeconds;
        }
        return seconds;
    }

    /** It has not started, so a start that is drawn in the past comes as much after the usual one instead. */
    private void drawReleases(Part part, double[] ready) {
        double usualSeconds = tonight.releaseSeconds(part);
        Arrays.fill(ready, usualSeconds);
        int nights = part.job.runs.size();
        boolean isClocks = nights > 1 && part.job.releaseDeviationSeconds < CLOCK_DEVIATION_MAX_SECONDS;
        double deviationSeconds = Math.hypot(
                part.job.releaseDeviationSeconds,
                isClocks ? 0 : START_VARIATION_ASSUMED * tonight.routine.nightSeconds / nights);
        if (Double.isFinite(usualSeconds) && part.state == Tonight.State.WAITING) {
            SplittableRandom random = new SplittableRandom(~(long) part.job.index << 1);
            for (int draw = half; draw < draws; draw++) {
                ready[draw] = usualSeconds + deviationSeconds * random.nextGaussian();
                ready[draw] = ready[draw] < 0 ? 2 * usualSeconds - ready[draw] : ready[draw];
            }
        }
    }

    private void findReadiness(Part part, double[] ready) {
        drawReleases(part, ready);
        tonight.predecessors(part)
                .filter(before -> reading != Reading.FIRST_CAUSE || !part.job.isUnproven(before.job))
                .forEach(before -> Arrays.setAll(ready, draw -> Math.max(ready[draw], ends[before.job.index][draw])));
        for (RecurringJob.Doubt doubt : part.job.doubts) {
            OptionalDouble clock = doubt.clockSeconds().stream()
                    .map(seconds -> tonight.secondsUntil(seconds) - part.job.lagSeconds)
                    .findAny();
            List<double[]> causes = tonight.predecessors(part)
                    .filter(before -> doubt.jobs().contains(before.job))
                    .map(before -> ends[before.job.index])
                    .toList();
            for (int draw = 0; draw < draws; draw++) {
                if (reading == Reading.FIRST_CAUSE && !causes.isEmpty()) {
                    double first = clock.orElse(Double.POSITIVE_INFINITY);
                    for (double[] cause : causes) {
                        first = Math.min(first, cause[draw]);
                    }
                    ready[draw] = Math.max(ready[draw], first);
                } else if (reading == Reading.LAST_CAUSE) {
                    ready[draw] = Math.max(ready[draw], clock.orElse(Double.NEGATIVE_INFINITY));
                }
            }
        }
    }

    private Estimate estimate(double[] seconds) {
        return Estimate.of(Arrays.copyOf(seconds, half), Arrays.copyOfRange(seconds, half, draws));
    }
}
