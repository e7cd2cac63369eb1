package io.foreflow.hook.steering;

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

    private final double margin;
    private final double[] free;
    private final double[] total;
    private double smallest = Double.POSITIVE_INFINITY;
    private final int[] counted;
    private double meanFree;
    private double meanPart;

    /** @param margin as a part of a disk */
    FreeSpace(Candidates candidates, IntPredicate isDead, double margin) {
        this.margin = margin;
        free = new double[candidates.count()];
        total = new double[candidates.count()];
        for (int i = 0; i < free.length; i++) {
            if (!isDead.test(i)) {
                free[i] = (double) candidates.freeBytes(i);
                total[i] = (double) candidates.totalBytes(i);
                smallest = total[i] > 0 ? Math.min(smallest, total[i]) : smallest;
            }
        }
        counted = IntStream.range(0, free.length)
                .filter(i -> free[i] > FREE_PART_MIN * smallest)
                .toArray();
        leaveOutFuller(i -> false);
    }

    /** A disk that takes no files limits no job, so it must not lower a mean. It asks only about those that would. */
    void leaveOutFuller(IntPredicate takesNoFiles) {
        meanFree = mean(i -> usable(free[i]), i -> 1, takesNoFiles);
        meanPart = mean(i -> free[i], i -> total[i], takesNoFiles);
    }

    private double mean(IntToDoubleFunction bytes, IntToDoubleFunction per, IntPredicate takesNoFiles) {
        int[] disks = counted;
        while (true) {
            double mean = IntStream.of(disks).mapToDouble(bytes).sum()
                    / IntStream.of(disks).mapToDouble(per).sum();
            int[] kept = IntStream.of(disks)
                    .filter(i -> bytes.applyAsDouble(i) / per.applyAsDouble(i) >= mean || !takesNoFiles.test(i))
                    .toArray();
            if (kept.length == disks.length) {
                return mean;
            }
            disks = kept;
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
                && usable(left) >= meanFree - margin * smallest
                && left / total[directory] >= meanPart - margin;
    }

    /** The framework fills all disks alike, so it can use no more of a large one than the smallest holds. */
    private double usable(double freeBytes) {
        return Math.min(freeBytes, smallest);
    }
}
