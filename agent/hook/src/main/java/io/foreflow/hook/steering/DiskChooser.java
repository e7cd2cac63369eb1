package io.foreflow.hook.steering;

import io.foreflow.hook.protocol.AdviceFile;
import io.foreflow.hook.protocol.DiskPace;
import io.foreflow.hook.protocol.DiskShares;
import java.nio.file.Paths;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes a JVM's choices of disks by the agent's advice, so keep one for the JVM. Any thread may call it. It never waits for the agent. */
public final class DiskChooser {
    /** How much fuller than its host's mean a disk may be and still take others' files. A task fails on a full disk. */
    public static final double TASKS_MARGIN = 0.01;

    /** HDFS passes over a volume that is full. */
    static final double VOLUMES_MARGIN = 0.10;

    private final AdviceFile<DiskShares> advice;
    private final double margin;
    private final TrialFiles trials;

    private DiskChooser(String hookDirectory, String name, double margin, boolean forcesTrials) {
        trials = new TrialFiles(forcesTrials);
        advice = new AdviceFile<>(Paths.get(hookDirectory), name, DiskShares::decode);
        this.margin = margin;
    }

    public static DiskChooser forTasks(String hookDirectory) {
        return new DiskChooser(hookDirectory, DiskShares.FOR_TASKS, TASKS_MARGIN, false);
    }

    public static DiskChooser forVolumes(String hookDirectory) {
        return new DiskChooser(hookDirectory, DiskShares.FOR_VOLUMES, VOLUMES_MARGIN, true);
    }

    /** Whether the last agent that was heard steered these files. Its advice has no lease while the disks are equal. */
    public boolean isOn() {
        advice.current();
        DiskShares latest = advice.latest();
        return latest != null && !latest.isEmpty();
    }

    /** Whether a live agent finds that the disks differ. */
    public boolean isInForce() {
        return advice.current() != null;
    }

    /** False if none of these is among the agent's directories. */
    public boolean knowsAny(Candidates candidates) {
        DiskShares latest = advice.latest();
        IntStream all = IntStream.range(0, candidates.count());
        return latest == null
                || latest.isEmpty()
                || all.anyMatch(i -> latest.paceOf(candidates.path(i)) != DiskPace.UNKNOWN);
    }

    /**
     * Call it once for each file.
     *
     * @param drawn the framework's own pick
     * @param fileBytes 0 or less if that is not known
     * @return null unless advice is in force, and the framework's pick then stands
     */
    public @Nullable DiskChoice consider(Candidates candidates, int drawn, long fileBytes) {
        DiskShares current = advice.current();
        return current == null
                ? null
                : new DiskChoice(current, candidates, drawn, fileBytes, margin, trials, ThreadLocalRandom.current());
    }

    /** The directory to draw again for, or {@code drawn}. */
    public int choose(Candidates candidates, int drawn, long fileBytes) {
        DiskChoice choice = consider(candidates, drawn, fileBytes);
        return choice == null ? drawn : choice.pick();
    }
}
