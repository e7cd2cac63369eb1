package io.foreflow.agent.steering;

import io.foreflow.agent.disks.DiskHealth;
import io.foreflow.common.status.DiskState;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * How large a part of the new files each of a host's disks should get, from 0 to 1. docs/disks.md states the rule, and
 * journal/disk-shares.md compares it with others. Pure.
 */
final class Shares {
    /** What even the slowest disk that works gets, so that its recovery shows. */
    static final double TRICKLE = 0.02;

    /** A disk that hangs, or that an operator wants avoided, gets files only when the others are too full for them. */
    static final double LAST_RESORT = 1e-9;

    /** A wait up to this many times the shortest is as good. */
    private static final double MARGIN = 1.25;

    private Shares() {}

    /** In the disks' order. All are 1 if no disk is better than another. */
    static double[] of(List<DiskHealth> disks) {
        List<DiskHealth> usable = disks.stream().filter(Shares::isUsable).toList();
        List<DiskHealth> trusted =
                usable.stream().filter(disk -> !disk.mayBeFailing()).toList();
        List<DiskHealth> spinning = trusted.stream().filter(DiskHealth::seeks).toList();
        double fileSeconds = medianFileSeconds(spinning);
        // A slow disk is idle because it is avoided, so its wait must not make the sound ones look late.
        double fastest = spinning.stream().mapToDouble(Shares::speedOf).max().orElse(1);
        double soonest = spinning.stream()
                .filter(disk -> speedOf(disk) == fastest)
                .mapToDouble(disk -> waitSeconds(disk, fileSeconds))
                .min()
                .orElse(Double.POSITIVE_INFINITY);
        double least = trusted.stream()
                .filter(disk -> disk.speedShare() == 1)
                .mapToDouble(disk -> byWait(disk, fileSeconds, soonest))
                .min()
                .orElse(1);
        // A disk whose requests fail has no queue, and must not draw files for that.
        ToDoubleFunction<DiskHealth> share =
                disk -> Math.min(disk.mayBeFailing() ? least : 1, byWait(disk, fileSeconds, soonest));
        double most = usable.stream().mapToDouble(share).max().orElse(1);
        return disks.stream()
                .mapToDouble(disk -> {
                    if (isUsable(disk)) {
                        return Math.max(TRICKLE, (double) Math.round(100 * share.applyAsDouble(disk) / most) / 100);
                    }
                    return usable.isEmpty() ? 1 : disk.state() == DiskState.DEAD ? 0 : LAST_RESORT;
                })
                .toArray();
    }

    private static boolean isUsable(DiskHealth disk) {
        return !disk.avoided() && disk.state() != DiskState.HUNG && disk.state() != DiskState.DEAD;
    }

    /** The queue of flash is over before any advice could be read. */
    private static double byWait(DiskHealth disk, double fileSeconds, double soonest) {
        double promptness = disk.seeks() ? Math.min(1, MARGIN * soonest / waitSeconds(disk, fileSeconds)) : 1;
        return speedOf(disk) * promptness * promptness;
    }

    /** The share of a disk that has stalled, and is not yet named hung, is 0. */
    private static double speedOf(DiskHealth disk) {
        return Math.max(TRICKLE, disk.speedShare());
    }

    private static double waitSeconds(DiskHealth disk, double fileSeconds) {
        return fileSeconds / speedOf(disk) + disk.queueS();
    }

    /**
     * What a file costs the host's median disk when that is sound. Each disk's own figure also follows the work that it last
     * had, and would keep equal disks apart while they idle. A large difference shows in the speed, and a small one in the queue.
     */
    private static double medianFileSeconds(List<DiskHealth> disks) {
        return disks.stream()
                .mapToDouble(disk -> speedOf(disk)
                        * (disk.seekS() + DiskHealth.FILE_BYTES / (double) Math.max(1, disk.bytesPerSecond())))
                .sorted()
                .skip(Math.max(0, disks.size() - 1) / 2)
                .findFirst()
                .orElse(1);
    }
}
