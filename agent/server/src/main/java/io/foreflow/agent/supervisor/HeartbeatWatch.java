package io.foreflow.agent.supervisor;

/**
 * Judges a worker that has stopped sending heartbeats. One that uses no processor is stuck, and one that uses a whole
 * one is spinning. One in between is starved by a busy machine, where a replacement would fare worse.
 */
final class HeartbeatWatch {
    static final long HUNG_MILLIS = 1000;
    static final long STARVED_MILLIS = 5000;

    /** A replacement would have to start from the same busy disks, which has taken 12 s. */
    static final long ON_DISK_MILLIS = 15_000;

    /** More than an idle JVM's other threads use. */
    private static final double STUCK_SHARE = 0.02;

    private static final double SPINNING_SHARE = 0.9;

    enum Verdict {
        WAIT,
        /** It is halfway to being hung. */
        SUSPECT,
        HUNG
    }

    private HeartbeatWatch() {}

    /** Takes how long it has been silent, how much processor time it has used meanwhile, and whether it has waited for a disk. */
    static Verdict judge(long silentMillis, long usedMillis, boolean onDisk) {
        boolean starved = usedMillis > STUCK_SHARE * silentMillis && usedMillis < SPINNING_SHARE * silentMillis;
        long limitMillis = onDisk ? ON_DISK_MILLIS : starved ? STARVED_MILLIS : HUNG_MILLIS;
        if (silentMillis >= limitMillis) {
            return Verdict.HUNG;
        }
        return 2 * silentMillis >= limitMillis ? Verdict.SUSPECT : Verdict.WAIT;
    }
}
