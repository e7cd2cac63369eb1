package io.foreflow.agent.scheduler.gate;

/** What its disk's gate has decided about one fetch. */
public final class Turn {
    // DiskQueue's.
    boolean overdue;
    boolean keepsAlive;

    /** The rank by which it has been sorted. */
    long queuedRank;

    /** What it takes at the disk, as of when it was found to be a miss. */
    long seeks;

    /** Its disk has stood idle beside it, so it takes a place only while it waits for the disk. */
    boolean leavesDiskIdle;

    /** The server began it without the gate's word. */
    boolean hadNoTurn;

    // Pacing's.
    int liftedPriority = Pacing.NOT_LIFTED;

    // Where Stalls last looked at it.
    long movedNanos;
    long movedBytes;

    /** It has waited so long that it goes before everything else. */
    public boolean isOverdue() {
        return overdue;
    }

    /** Its connection is quiet, and it goes first for that. */
    public boolean keepsAlive() {
        return keepsAlive;
    }

    /** Its class is at least this urgent, whatever its own. */
    public int liftedPriority() {
        return liftedPriority;
    }
}
