package io.foreflow.controller.planner.jobs;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** A made-up batch of pipelines, and the nights that it has. It shares no code and no constant with the forecast. */
final class SeededBatch {
    static final long DAY_SECONDS = 86_400;
    private static final double MINUTE = 60;

    /** What can make a night hard to forecast. */
    enum Trait {
        ANY,
        /** The earlier nights are known only from the resource manager's list, as after installing. */
        FIRST_NIGHT,
        ONE_EARLIER_NIGHT,
        VARYING_STARTS,
        LONG_GAPS,
        RETRY,
        CHANGED_PLAN,
        JOB_LEFT_OUT,
        NEW_JOB,
        FAILOVER
    }

    /** One application. Times are in seconds since 1970. */
    record Run(String name, double start, double end, boolean failed, List<Fetching> shuffles) {
        String id() {
            return name + start;
        }
    }

    record Fetching(double start, double end) {}

    /** It waits for the jobs with these numbers, or else for its time of night and up to so much longer. */
    private record Job(
            String name, double seconds, int shuffles, List<Integer> after, double start, double startSpan) {}

    /** Those of the batch, and of the night that was played last. */
    final Set<Trait> traits = EnumSet.of(Trait.ANY);

    private final SplittableRandom random;
    private final List<Job> jobs = new ArrayList<>();
    private final double gapSeconds;
    private final double jobDeviation;
    private final double nightDeviation;
    private final double failingShare;

    SeededBatch(SplittableRandom random) {
        this.random = random;
        gapSeconds = new double[] {5, 5, MINUTE, 10 * MINUTE}[random.nextInt(4)];
        note(Trait.LONG_GAPS, gapSeconds > MINUTE);
        jobDeviation = random.nextDouble(0.02, 0.25);
        nightDeviation = random.nextDouble(0.15);
        failingShare = random.nextDouble(0.05);
        boolean startsVary = note(Trait.VARYING_STARTS, happens(0.4));
        for (int pipelines = random.nextInt(1, 7); pipelines > 0; pipelines--) {
            int earlier = jobs.size();
            double start = 15 * MINUTE * random.nextInt(8, 20);
            double span = startsVary ? random.nextDouble(10, 120) * MINUTE : 5;
            for (int steps = random.nextInt(1, 9); steps > 0; steps--) {
                List<Integer> after = new ArrayList<>();
                if (jobs.size() > earlier) {
                    after.add(jobs.size() - 1);
                    if (earlier > 0 && happens(0.15)) {
                        after.add(random.nextInt(earlier));
                    }
                }
                jobs.add(new Job("step" + jobs.size(), anyLength(), random.nextInt(4), after, start, span));
            }
        }
    }

    List<Run> play(int night) {
        traits.retainAll(Set.of(Trait.ANY, Trait.LONG_GAPS, Trait.VARYING_STARTS));
        double factor = Math.exp(nightDeviation * random.nextGaussian());
        int besideNewJob = note(Trait.NEW_JOB, happens(0.25)) ? random.nextInt(jobs.size()) : -1;
        List<Run> runs = new ArrayList<>();
        double[] ends = new double[jobs.size()];
        for (int number = 0; number < ends.length; number++) {
            Job job = jobs.get(number);
            double start = job.after.isEmpty()
                    ? (double) (night * DAY_SECONDS) + job.start + random.nextDouble(job.startSpan)
                    : job.after.stream()
                                    .mapToDouble(before -> ends[before])
                                    .max()
                                    .orElseThrow()
                            + gap();
            if (number == besideNewJob) {
                Run added = run("new" + (char) ('a' + night), start, anyLength(), 1, 1);
                runs.add(added);
                start = happens(0.5) ? added.end + gap() : start;
            }
            if (number > 0 && note(Trait.JOB_LEFT_OUT, happens(0.01))) {
                ends[number] = start - gapSeconds;
                continue;
            }
            String name = "%s_%02d012027".formatted(job.name, night);
            double seconds = job.seconds * factor * Math.exp(jobDeviation * random.nextGaussian());
            int shuffles = note(Trait.CHANGED_PLAN, happens(0.05))
                    ? Math.abs(job.shuffles + (happens(0.5) ? 1 : -1))
                    : job.shuffles;
            while (note(Trait.RETRY, happens(failingShare))) {
                Run failed = run(name, start, seconds, shuffles, random.nextDouble(0.05, 0.95));
                runs.add(failed);
                start = failed.end + 5 * MINUTE;
            }
            runs.add(run(name, start, seconds, shuffles, 1));
            ends[number] = start + seconds;
        }
        return runs;
    }

    /** It computes and fetches by turns, and computes for twice as long. */
    private Run run(String name, double start, double seconds, int shuffles, double shareDone) {
        double[] turns = new double[2 * shuffles + 1];
        Arrays.setAll(turns, turn -> (2 - turn % 2) * Math.exp(jobDeviation * random.nextGaussian()));
        Arrays.parallelPrefix(turns, Double::sum);
        double scale = seconds / turns[2 * shuffles];
        return new Run(
                name,
                start,
                start + shareDone * seconds,
                shareDone < 1,
                IntStream.range(0, shuffles)
                        .mapToObj(each ->
                                new Fetching(start + scale * turns[2 * each], start + scale * turns[2 * each + 1]))
                        .toList());
    }

    /** From 3 to 60 minutes. */
    private double anyLength() {
        return 3 * MINUTE * Math.pow(20, random.nextDouble());
    }

    private double gap() {
        return gapSeconds * random.nextDouble(0.8, 1.2);
    }

    private boolean happens(double chance) {
        return random.nextDouble() < chance;
    }

    boolean note(Trait trait, boolean isSo) {
        if (isSo) {
            traits.add(trait);
        }
        return isSo;
    }
}
