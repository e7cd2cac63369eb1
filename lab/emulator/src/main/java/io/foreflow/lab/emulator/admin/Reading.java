package io.foreflow.lab.emulator.admin;

import java.util.List;

/**
 * What one switch, or one host's disks, has done.
 *
 * @param atMillis the wall clock at the end of the interval
 * @param usages since the last reading
 * @param tally since the process started
 */
public record Reading(String node, long atMillis, List<Usage> usages, Tally tally) {
    public enum Kind {
        UPLINK,
        NIC,
        DISK
    }

    /**
     * One disk, or one direction of one link.
     *
     * @param loadSeconds the bytes delivered, divided by the nominal rate
     * @param backloggedSeconds for how long the model had work for it
     * @param lostSeconds the part of that time in which it delivered nothing because the machine was late
     */
    public record Usage(Kind kind, String name, double loadSeconds, double backloggedSeconds, double lostSeconds) {}

    /**
     * Counts that add up across processes. Bytes are as they crossed the sockets, and so after {@code scale}.
     *
     * @param largeBytes payload of large fetches that a leaf sent toward a spine
     * @param placedBytes those of them that followed a rule, under their transfer's own assignment
     * @param standingPlanBytes those of them that followed a rule, under the standing plan alone
     * @param rulesPeak the fullest table; the one figure that is a maximum and not a sum
     * @param droppedPackets lost to a full port
     * @param flowMoves changes of spine, counted only while a flow scheduler watches
     * @param readAheadBytes read from a disk into its cache
     * @param readAheadServedBytes those of them that a fetch then used
     */
    public record Tally(
            long largeBytes,
            long placedBytes,
            long standingPlanBytes,
            int rulesPeak,
            long ruleOverflows,
            long droppedPackets,
            long flowMoves,
            long readAheadBytes,
            long readAheadServedBytes) {
        public static final Tally ZERO = ofCache(0, 0);

        public static Tally ofCache(long readAheadBytes, long readAheadServedBytes) {
            return new Tally(0, 0, 0, 0, 0, 0, 0, readAheadBytes, readAheadServedBytes);
        }

        public Tally plus(Tally other) {
            return new Tally(
                    largeBytes + other.largeBytes,
                    placedBytes + other.placedBytes,
                    standingPlanBytes + other.standingPlanBytes,
                    Math.max(rulesPeak, other.rulesPeak),
                    ruleOverflows + other.ruleOverflows,
                    droppedPackets + other.droppedPackets,
                    flowMoves + other.flowMoves,
                    readAheadBytes + other.readAheadBytes,
                    readAheadServedBytes + other.readAheadServedBytes);
        }

        public double placedShare() {
            return largeBytes == 0 ? 0 : (double) placedBytes / largeBytes;
        }

        public double standingPlanShare() {
            return largeBytes == 0 ? 0 : (double) standingPlanBytes / largeBytes;
        }

        public long readAheadUnusedBytes() {
            return readAheadBytes - readAheadServedBytes;
        }
    }
}
