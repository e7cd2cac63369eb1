package io.foreflow.hook.gate;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Tells a slow client from a slow disk. A disk stops the connection's thread, so an answer that stands still between two
 * looks of that thread waits for the socket. Netty's own writability ignores the size of files.
 */
final class Backlog {
    static final long LOOK_NANOS = MILLISECONDS.toNanos(15);

    private int answers;
    private boolean moved;
    private boolean movedBefore;
    private boolean heldBack;
    private long lookedNanos;

    void begun() {
        moved |= answers++ == 0;
    }

    void moved() {
        moved = true;
    }

    void finished() {
        answers--;
        moved = true;
    }

    boolean isEmpty() {
        return answers == 0;
    }

    boolean isHeldBack() {
        return heldBack;
    }

    /** A socket that stands still needs none until it moves. */
    boolean needsLook() {
        return heldBack ? moved || movedBefore : answers > 0;
    }

    /** Returns whether {@link #isHeldBack} has changed. A slow client's socket moves now and then, which ends nothing. */
    boolean look(long nowNanos) {
        if (lookedNanos != 0 && nowNanos - lookedNanos < LOOK_NANOS) {
            return false;
        }
        boolean before = heldBack;
        heldBack = answers > 0 && (!moved || (heldBack && !movedBefore));
        movedBefore = moved;
        moved = false;
        lookedNanos = nowNanos;
        return heldBack != before;
    }
}
