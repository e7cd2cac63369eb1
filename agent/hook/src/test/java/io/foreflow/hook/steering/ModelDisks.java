package io.foreflow.hook.steering;

import io.foreflow.hook.protocol.DiskPace;
import io.foreflow.hook.protocol.DiskShares;
import java.io.File;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/** A host's disks, by their sizes and their free bytes, with the agent's advice on them. */
public final class ModelDisks extends Candidates {
    public static final DiskPace SLOW = new DiskPace(DiskPace.TRICKLE, 0);

    /** Those that take no file, and those that have been asked to. */
    public final Set<Integer> refusing = new HashSet<>();

    public final Set<Integer> tried = new HashSet<>();

    final long[] sizes;
    final long[] free;
    final Map<String, DiskPace> paces = new HashMap<>();
    Random dice = new Random(1);
    double margin = DiskChooser.TASKS_MARGIN;

    ModelDisks(long[] sizes, long[] free) {
        super(IntStream.range(0, sizes.length)
                .mapToObj(disk -> new File("/data/" + disk))
                .toArray(File[]::new));
        this.sizes = sizes;
        this.free = free;
        IntStream.range(0, sizes.length).forEach(disk -> advise(disk, DiskPace.PROMPT));
    }

    /** Disks of 1 TB. */
    public static ModelDisks percentFree(int... percents) {
        return new ModelDisks(
                IntStream.of(percents).mapToLong(percent -> 1_000_000_000_000L).toArray(),
                IntStream.of(percents)
                        .mapToLong(percent -> percent * 10_000_000_000L)
                        .toArray());
    }

    public ModelDisks advise(int disk, DiskPace pace) {
        paces.put("/data/" + disk, pace);
        return this;
    }

    public DiskChoice consider(int drawn, long fileBytes) {
        return new DiskChoice(new DiskShares(paces), this, drawn, fileBytes, margin, new ModelTrials(), dice);
    }

    private final class ModelTrials extends TrialFiles {
        ModelTrials() {
            super(false);
        }

        @Override
        boolean hasJustRefused(String directory) {
            return tried.contains(numberOf(directory)) && refusing.contains(numberOf(directory));
        }

        @Override
        boolean takesFiles(String directory) {
            tried.add(numberOf(directory));
            return !hasJustRefused(directory);
        }
    }

    private static int numberOf(String directory) {
        return Integer.parseInt(directory.substring("/data/".length()));
    }

    @Override
    public long freeBytes(int directory) {
        return free[directory];
    }

    @Override
    public long totalBytes(int directory) {
        return sizes[directory];
    }
}
