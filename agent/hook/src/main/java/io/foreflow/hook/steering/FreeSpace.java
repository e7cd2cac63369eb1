package io.foreflow.hook.steering;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The rule that keeps steering from filling a disk, for one choice: a disk takes another's file only while its free space is
 * within a margin of the mean of its host's disks. Moving files does not change that mean, and without steering the fullest
 * disk would have no more than the mean. So the margin is the most space that steering can cost, even for later files that
 * cannot be steered. On disks of different sizes, that holds for the room before YARN's limit, which is therefore what is
 * compared. docs/disks.md states the rule, and journal/disk-shares.md compares others.
 */
final class FreeSpace {
    /** YARN stops using a disk that has less than this part free. It is also the largest margin, as a part of the disk. */
    private static final double RESERVED = 0.10;

    /** Space for files that have been begun, whose sizes are not known: this part of a disk, up to so many bytes. */
    private static final double CUSHION = 0.02;

    private static final double CUSHION_BYTES_MAX = 10e9;

    private final Candidates candidates;
    private final IntPredicate isDead;
    private final long fileBytes;
    private final long[] freeBytes;
    private final long[] totalBytes;

    /** The part of each disk that is not counted as room. It is nothing once the whole host is past YARN's limit. */
    private double uncounted = RESERVED;

    private double meanRoomBytes = Double.NaN;

    /** A dead disk takes no other's files, whatever space it reports. */
    FreeSpace(Candidates candidates, IntPredicate isDead, long fileBytes) {
        this.candidates = candidates;
        this.isDead = isDead;
        this.fileBytes = Math.max(0, fileBytes);
        freeBytes = new long[candidates.count()];
        totalBytes = new long[candidates.count()];
    }

    /** Whether a file that was drawn for another disk may go here. The margin shrinks to nothing at YARN's limit. */
    boolean canTake(int directory) {
        double reserved = RESERVED * total(directory);
        double margin = Math.max(0, Math.min(reserved, left(directory) - reserved - cushion(directory)));
        return isUsable(directory) && roomOverMean(directory) - (double) fileBytes + margin >= 0;
    }

    /**
     * Whether it should give up even the files that are drawn for it, so that it reaches YARN's limit, or fills, no sooner
     * than its host does. That waits until the last moment, since those files may then all go to one slow disk.
     */
    boolean isShort(int directory) {
        double reserved = RESERVED * total(directory);
        double limit = free(directory) >= reserved ? reserved : 0;
        return left(directory) - limit <= cushion(directory) && roomOverMean(directory) < 0;
    }

    private double roomOverMean(int directory) {
        if (Double.isNaN(meanRoomBytes)) {
            meanRoomBytes = meanRoom();
            if (meanRoomBytes <= 0) {
                uncounted = 0;
                meanRoomBytes = meanRoom();
            }
        }
        return free(directory) - uncountedOf(total(directory)) - meanRoomBytes;
    }

    /** The framework fills all disks alike, so it can use no more of a large one than the smallest holds. */
    private double meanRoom() {
        double smallest = usable().mapToDouble(this::total).min().orElse(0);
        return usable().mapToDouble(i -> Math.min(free(i) - uncountedOf(total(i)), smallest - uncountedOf(smallest)))
                .average()
                .orElse(0);
    }

    /** Whole bytes, so that equal disks are exactly at their mean. */
    private double uncountedOf(double total) {
        return Math.rint(uncounted * total);
    }

    private IntStream usable() {
        return IntStream.range(0, freeBytes.length).filter(this::isUsable);
    }

    private boolean isUsable(int directory) {
        return !isDead.test(directory) && total(directory) > 0;
    }

    private double cushion(int directory) {
        return Math.min(CUSHION * total(directory), CUSHION_BYTES_MAX);
    }

    /** The bytes that would be free after the file. */
    private double left(int directory) {
        return free(directory) - (double) fileBytes;
    }

    private double free(int directory) {
        askOnce(directory);
        return (double) freeBytes[directory];
    }

    private double total(int directory) {
        askOnce(directory);
        return (double) totalBytes[directory];
    }

    /** Many choices ask about one disk only. */
    private void askOnce(int directory) {
        if (totalBytes[directory] == 0) {
            totalBytes[directory] = candidates.totalBytes(directory);
            freeBytes[directory] = candidates.freeBytes(directory);
        }
    }
}
