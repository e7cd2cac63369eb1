package io.foreflow.planner;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;

/**
 * Keeps the queues at busy disks neither empty nor too long. A reducer asks for its blocks in an order of its own, so
 * the only way to bring a disk more requests, or fewer, is to speed up or slow down a whole shuffle.
 */
final class Supply {
    /** A disk with this part of the night's longest backlog cannot afford to idle. */
    private static final double CRITICAL_SHARE = 0.6;

    private static final double HUNGRY_SECONDS = 5;
    /** Of the hungry disk's backlog. */
    private static final double FEEDER_SHARE = 0.25;

    /** Queues go on growing for a moment after a brake, and must stay under the longest that a gate may hold. */
    private static final double BRAKE_SECONDS = 30;

    private static final double FEEDER_BRAKE_SECONDS = 40;

    private static final double STOP_SECONDS = 42;

    private Supply() {}

    /** Whether a critical disk is about to run out of requests that this shuffle could bring it. */
    static boolean isFeeder(ShuffleState shuffle, Backlog backlog, Disks disks) {
        if (shuffle.reducers.isEmpty()) {
            return false;
        }
        for (Int2ObjectMap.Entry<long[]> held : Int2ObjectMaps.fastIterable(shuffle.demand)) {
            int host = held.getIntKey();
            for (int disk = 0; disk < held.getValue().length; disk++) {
                double seconds = backlog.diskSeconds[host][disk];
                if (seconds > CRITICAL_SHARE * backlog.longestSeconds()
                        && (double) held.getValue()[disk] / disks.rate(host, disk) > FEEDER_SHARE * seconds
                        && disks.queuedSeconds(host, disk) < HUNGRY_SECONDS) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Whether even its lifted reducers must be braked. */
    static boolean needsFullStop(ShuffleState shuffle) {
        return shuffle.pileUpSeconds > STOP_SECONDS;
    }

    static boolean needsBrake(ShuffleState shuffle, boolean feeder) {
        return shuffle.pileUpSeconds > (feeder ? FEEDER_BRAKE_SECONDS : BRAKE_SECONDS);
    }
}
