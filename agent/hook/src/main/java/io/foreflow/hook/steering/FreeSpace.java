package io.foreflow.hook.steering;

import io.foreflow.hook.protocol.DiskPace;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The rule that limits how much space steering borrows, for one choice. Moving files does not change the mean free space of
 * a host's disks, and without steering the fullest would have no more than that. So the margin bounds the harm at any limit
 * that a site may have. docs/disks.md states the rule, and journal/borrowing-space.md has the reasons.
 */
final class FreeSpace {
    /** Of a disk that takes others' files. A fuller one is also left out of the mean, which it would only lower. */
    static final double FREE_PART_MIN = 0.12;

    private static final double COUNTLESS = 1e15;

    private final double margin;
    private final double[] free;
    private final double[] total;
    private double smallest = Double.POSITIVE_INFINITY;
    private final int[] counted;
    private double meanFree;
    private double meanPart;

    private FreeSpace(double[] free, double[] total, double margin) {
        this.margin = margin;
        this.free = free;
        this.total = total;
        for (double size : total) {
            smallest = size > 0 ? Math.min(smallest, size) : smallest;
        }
        counted = IntStream.range(0, free.length)
                .filter(i -> free[i] > FREE_PART_MIN * smallest)
                .toArray();
        leaveOutFuller(i -> false);
    }

    /** @param margin as a part of a disk */
    static FreeSpace inBytes(Candidates candidates, IntPredicate isDead, double margin) {
        double[] free = new double[candidates.count()];
        double[] total = new double[candidates.count()];
        for (int i = 0; i < free.length; i++) {
            if (!isDead.test(i)) {
                free[i] = (double) candidates.freeBytes(i);
                total[i] = (double) candidates.totalBytes(i);
            }
        }
        return new FreeSpace(free, total, margin);
    }

    /** Small files use inodes up first, so those have the same margin. */
    static FreeSpace inInodes(DiskPace[] paces, double margin) {
        double[] free = new double[paces.length];
        double[] total = new double[paces.length];
        for (int i = 0; i < free.length; i++) {
            if (paces[i] != DiskPace.UNKNOWN && paces[i].speed > 0) {
                boolean hasLimit = paces[i].totalInodes > 0;
                free[i] = hasLimit ? (double) paces[i].freeInodes : COUNTLESS;
                total[i] = hasLimit ? (double) paces[i].totalInodes : COUNTLESS;
            }
        }
        return new FreeSpace(free, total, margin);
    }

    /** A disk that takes no files limits no job, so it must not lower a mean. It asks only about those that would. */
    void leaveOutFuller(IntPredicate takesNoFiles) {
        meanFree = mean(i -> usable(free[i]), i -> 1, takesNoFiles);
        meanPart = mean(i -> free[i], i -> total[i], takesNoFiles);
    }

    private double mean(IntToDoubleFunction bytes, IntToDoubleFunction per, IntPredicate takesNoFiles) {
        int[] disks = counted.clone();
        for (int count = disks.length, kept = 0; ; count = kept, kept = 0) {
            double allBytes = 0;
            double allPer = 0;
            for (int i = 0; i < count; i++) {
                allBytes += bytes.applyAsDouble(disks[i]);
                allPer += per.applyAsDouble(disks[i]);
            }
            double mean = allBytes / allPer;
            for (int i = 0; i < count; i++) {
                int disk = disks[i];
                if (bytes.applyAsDouble(disk) / per.applyAsDouble(disk) >= mean || !takesNoFiles.test(disk)) {
                    disks[kept++] = disk;
                }
            }
            if (kept == count) {
                return mean;
            }
        }
    }

    /** Whether the other disks are on average within the margin. Without this, each would be topped up whenever chance had left it behind. */
    boolean canGive(int directory) {
        return usable(free[directory]) - meanFree <= (counted.length - 1) * margin * smallest;
    }

    /** Bytes decide when a disk is full, and its part decides when YARN stops using it. */
    boolean canTake(int directory, long fileBytes) {
        double left = free[directory] - (double) Math.max(0, fileBytes);
        return left > FREE_PART_MIN * total[directory]
                && isNearMean(left)
                && left / total[directory] >= meanPart - margin;
    }

    /** For inodes, whose part limits nothing. */
    boolean hasEnoughLeft(int directory) {
        return isNearMean(free[directory]);
    }

    private boolean isNearMean(double left) {
        return usable(left) >= meanFree - margin * smallest;
    }

    /** The framework fills all disks alike, so it can use no more of a large one than the smallest holds. */
    private double usable(double freeBytes) {
        return Math.min(freeBytes, smallest);
    }
}
