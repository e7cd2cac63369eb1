package io.foreflow.agent.scheduler.gate;

/** Of the tiers that the operator's rules make, the first for which a disk has read in the last second or two. It will want more. */
public final class FirstTier {
    private long now = Long.MAX_VALUE;
    private long before = Long.MAX_VALUE;

    public void readFor(long tier) {
        now = Math.min(now, tier);
    }

    public long get() {
        return Math.min(now, before);
    }

    /** Call it about once a second. */
    void age() {
        before = now;
        now = Long.MAX_VALUE;
    }
}
