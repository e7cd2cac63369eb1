package io.foreflow.hook.steering;

import io.foreflow.hook.protocol.AdviceFile;
import io.foreflow.hook.protocol.DiskShares;
import java.nio.file.Paths;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Says whether a framework should draw again for a new file's directory, and for which. It moves as few files as will give
 * each directory its share, and picks by chance, so that JVMs which read the same advice do not all run to one disk. Any
 * thread may call it. It has no thread, never waits for the agent, and throws nothing.
 */
public final class DiskChooser {
    private final AdviceFile<DiskShares> advice;

    private DiskChooser(String hookDirectory, String name) {
        advice = new AdviceFile<>(Paths.get(hookDirectory), name, DiskShares::decode);
    }

    /** For map outputs and spills. Keep one for the JVM. */
    public static DiskChooser forTasks(String hookDirectory) {
        return new DiskChooser(hookDirectory, DiskShares.FOR_TASKS);
    }

    /** For a DataNode's new blocks. Keep one for the JVM. */
    public static DiskChooser forVolumes(String hookDirectory) {
        return new DiskChooser(hookDirectory, DiskShares.FOR_VOLUMES);
    }

    /** False if {@link #choose} would change nothing now, so that the caller need not find the candidates. */
    public boolean isOn() {
        advice.current();
        DiskShares latest = advice.latest();
        return latest != null && !latest.isEmpty();
    }

    /** False if the agent advises on some directories, and none of these is among them. */
    public boolean knowsAny(Candidates candidates) {
        DiskShares latest = advice.latest();
        return latest == null
                || latest.isEmpty()
                || IntStream.range(0, candidates.count())
                        .anyMatch(i -> !Double.isNaN(latest.shareOf(candidates.path(i))));
    }

    /**
     * Call it once for each file.
     *
     * @param drawn the framework's own pick
     * @param fileBytes 0 or less if that is not known
     * @return the directory to draw again for, or {@code drawn} to leave the framework's pick alone
     */
    public int choose(Candidates candidates, int drawn, long fileBytes) {
        try {
            if (candidates.count() < 2 || !isOn()) {
                return drawn;
            }
            double[] shares = shares(candidates);
            return choose(shares.clone(), spaceOf(candidates, shares, fileBytes), drawn);
        } catch (Throwable e) {
            return drawn;
        }
    }

    /**
     * For each directory, the chance that {@link #choose} would leave a file there. It is for small files whose place follows
     * from another's, such as an index.
     */
    public double[] chancesToStay(Candidates candidates) {
        double[] chances = new double[candidates.count()];
        Arrays.fill(chances, 1);
        try {
            if (isOn()) {
                double[] shares = shares(candidates);
                double mean = meanOfKnown(shares);
                FreeSpace space = spaceOf(candidates, shares, 0);
                Arrays.setAll(chances, i -> space.isShort(i) ? 0 : shares[i] < mean ? shares[i] / mean : 1);
            }
        } catch (Throwable e) {
            Arrays.fill(chances, 1);
        }
        return chances;
    }

    private static FreeSpace spaceOf(Candidates candidates, double[] shares, long fileBytes) {
        return new FreeSpace(candidates, i -> shares[i] == 0, fileBytes);
    }

    /** Equal once the advice has lapsed. The disks stay uneven after that, so the rule on free space goes on. */
    private double[] shares(Candidates candidates) {
        DiskShares current = advice.cached();
        double[] shares = new double[candidates.count()];
        Arrays.setAll(shares, i -> current == null ? 1 : current.shareOf(candidates.path(i)));
        return shares;
    }

    /** A share of NaN is of a directory that the agent does not know. It neither gives files up nor takes any for speed. */
    static int choose(double[] shares, FreeSpace space, int drawn) {
        double[] weights = new double[shares.length];
        if (space.isShort(drawn)) {
            Arrays.setAll(weights, i -> !space.canTake(i) ? 0 : Double.isNaN(shares[i]) ? 1 : shares[i]);
            return pick(weights, drawn);
        }
        double own = shares[drawn];
        // A better disk that has no space for this file is no better.
        Arrays.setAll(shares, i -> shares[i] > own && !space.canTake(i) ? own : shares[i]);
        double mean = meanOfKnown(shares);
        if (ThreadLocalRandom.current().nextDouble() * mean > own) {
            Arrays.setAll(weights, i -> shares[i] > mean ? shares[i] - mean : 0);
        }
        return pick(weights, drawn);
    }

    private static double meanOfKnown(double[] shares) {
        return Arrays.stream(shares).filter(share -> share >= 0).average().orElse(0);
    }

    private static int pick(double[] weights, int otherwise) {
        double left = ThreadLocalRandom.current().nextDouble()
                * Arrays.stream(weights).sum();
        for (int i = 0; i < weights.length; i++) {
            left -= weights[i];
            if (left < 0) {
                return i;
            }
        }
        return otherwise;
    }
}
