package io.foreflow.hook.protocol;

import java.util.Arrays;
import java.util.List;

/** How well one disk would serve a new file. docs/disks.md says how that becomes its share of the files. */
public final class DiskPace {
    /** What even the slowest disk that works gets, so that its recovery shows. It is also the least speed of such a disk. */
    public static final double TRICKLE = 0.02;

    public static final DiskPace PROMPT = new DiskPace(1, 0);
    public static final DiskPace UNKNOWN = new DiskPace(1, 0);
    public static final DiskPace AVOIDED = new DiskPace(1e-9, 0);
    public static final DiskPace HUNG = new DiskPace(1e-12, 0);
    public static final DiskPace DEAD = new DiskPace(0, 0);

    /** A wait up to this many times the shortest is as good. */
    private static final double MARGIN = 1.25;

    /** As a part of a sound disk's. */
    public final double speed;

    /** Until a new file would be written. 0 for flash, whose queue is over before any advice could be read. */
    final int waitMillis;

    /** Of its file system. A hook cannot count them. */
    public final long freeInodes;

    /** 0 if they have no limit, or have not been counted. */
    public final long totalInodes;

    public DiskPace(double speed, int waitMillis) {
        this(speed, waitMillis, 0, 0);
    }

    DiskPace(double speed, int waitMillis, long freeInodes, long totalInodes) {
        if (!(speed >= 0 && speed <= 1) || waitMillis < 0) {
            throw new IllegalArgumentException("a speed of " + speed + " and a wait of " + waitMillis + " ms");
        }
        this.speed = speed;
        this.waitMillis = waitMillis;
        this.freeInodes = freeInodes;
        this.totalInodes = totalInodes;
    }

    public DiskPace withInodes(long free, long total) {
        return new DiskPace(speed, waitMillis, free, total);
    }

    /** Each disk's share of the new files, from 0 to 1, if these are all that the files can go to. */
    public static double[] sharesAmong(List<DiskPace> disks) {
        // A slow disk is idle because it is avoided, so its wait must not make the sound ones look late.
        double fastest = 0;
        double soonest = 0;
        for (DiskPace disk : disks) {
            if (disk.waitMillis > 0 && (disk.speed > fastest || (disk.speed == fastest && disk.waitMillis < soonest))) {
                fastest = disk.speed;
                soonest = disk.waitMillis;
            }
        }
        double[] shares = new double[disks.size()];
        for (int i = 0; i < shares.length; i++) {
            DiskPace disk = disks.get(i);
            double promptness = disk.waitMillis == 0 ? 1 : Math.min(1, MARGIN * soonest / disk.waitMillis);
            shares[i] = disk.speed * promptness * promptness;
        }
        double most = Arrays.stream(shares).max().orElse(0);
        for (int i = 0; i < shares.length; i++) {
            if (disks.get(i).speed >= TRICKLE) {
                shares[i] = Math.max(TRICKLE, Math.rint(100 * shares[i] / most) / 100);
            } else if (shares[i] == most) {
                shares[i] = 1;
            }
        }
        return shares;
    }
}
