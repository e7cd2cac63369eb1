package io.foreflow.agent.scheduler.gate;

import io.foreflow.agent.scheduler.fetch.Deadlines;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Tells in hindsight whether a disk has had more in its queue than it served in a minute of steady work. Both are counted alike, so no
 * estimate of the disk's rate comes into it.
 */
final class Arrears {
    /** A disk that has worked steadily for less of the minute may have been hindered. */
    private static final long STEADY_NANOS = 50_000_000_000L;

    /** The last two are since the look before, and 0 unless the disk worked steadily. */
    private record Look(long atNanos, long queuedBytes, long steadyNanos, long servedBytes) {}

    private final Deque<Look> lastMinute = new ArrayDeque<>();
    private long allServedBytes;
    private double bytesPerNano;

    /** When the queue last held over a minute's work. */
    private long behindNanos = Long.MIN_VALUE;

    /** @param isSteady the disk is at work, with no more streams than it bears */
    void look(long queuedBytes, long servedBytes, boolean isSteady, long nowNanos) {
        long steadyNanos = isSteady && !lastMinute.isEmpty() ? nowNanos - lastMinute.getLast().atNanos : 0;
        // A block that the network held back returns to the queue as it flows again.
        long newBytes = Math.max(0, servedBytes - allServedBytes);
        lastMinute.add(new Look(nowNanos, queuedBytes, steadyNanos, steadyNanos > 0 ? newBytes : 0));
        allServedBytes = servedBytes;
        lastMinute.removeIf(look -> nowNanos - look.atNanos > Deadlines.HOLD_NANOS);
        judge();
    }

    /** Whether it has had a minute's work since then, and still has so much. */
    boolean isBehind(long sinceNanos, long leftNanos) {
        return behindNanos >= sinceNanos
                && (double) lastMinute.getLast().queuedBytes >= bytesPerNano * (double) leftNanos;
    }

    private void judge() {
        long steadyNanos = lastMinute.stream().mapToLong(Look::steadyNanos).sum();
        if (steadyNanos < STEADY_NANOS) {
            return;
        }
        bytesPerNano = (double) lastMinute.stream().mapToLong(Look::servedBytes).sum() / (double) steadyNanos;
        for (Look look : lastMinute) {
            if ((double) look.queuedBytes > bytesPerNano * Deadlines.HOLD_NANOS) {
                behindNanos = Math.max(behindNanos, look.atNanos);
            }
        }
    }
}
