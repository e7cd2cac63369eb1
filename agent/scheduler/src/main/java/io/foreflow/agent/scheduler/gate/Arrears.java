package io.foreflow.agent.scheduler.gate;

import io.foreflow.agent.scheduler.fetch.Deadlines;
import java.util.ArrayDeque;
import java.util.Deque;

/** Tells in hindsight whether a disk has had more in its queue than it serves in a minute. */
final class Arrears {
    /** Less work may have met a passing fault. */
    private static final long STEADY_NANOS = 20_000_000_000L;

    /** A disk that mostly waits for the network is found at work now and then, but seldom by more looks in a row. */
    private static final int SETTLING_LOOKS = 2;

    /** The last two are since the look before, and 0 unless the disk worked steadily. */
    private record Look(long atNanos, long queuedBytes, long steadyNanos, long servedBytes) {}

    private final Deque<Look> lastMinute = new ArrayDeque<>();
    private long allServedBytes;
    private long steadyLooks;
    private double bytesPerNano;

    /** When the queue last held over a minute's work. */
    private long behindNanos = Long.MIN_VALUE;

    /** The same before the last minute, which is not judged again. */
    private long earlierBehindNanos = Long.MIN_VALUE;

    /**
     * @param isSteady the disk is at work, and no crowd of streams slows it
     * @param likelyBytesPerNano its rate, if there has been too little such work to show it
     */
    void look(long queuedBytes, long servedBytes, boolean isSteady, double likelyBytesPerNano, long nowNanos) {
        steadyLooks = isSteady ? steadyLooks + 1 : 0;
        // A block that the network held back returns to the queue as it flows again.
        long newBytes = Math.max(0, servedBytes - allServedBytes);
        allServedBytes = servedBytes;
        lastMinute.add(
                steadyLooks > SETTLING_LOOKS
                        ? new Look(nowNanos, queuedBytes, nowNanos - lastMinute.getLast().atNanos, newBytes)
                        : new Look(nowNanos, queuedBytes, 0, 0));
        while (nowNanos - lastMinute.getFirst().atNanos > Deadlines.HOLD_NANOS) {
            Look look = lastMinute.remove();
            earlierBehindNanos = isOverAMinute(look) ? look.atNanos : earlierBehindNanos;
        }
        long steadyNanos = lastMinute.stream().mapToLong(Look::steadyNanos).sum();
        bytesPerNano = steadyNanos < STEADY_NANOS
                ? likelyBytesPerNano
                : (double) lastMinute.stream().mapToLong(Look::servedBytes).sum() / (double) steadyNanos;
        behindNanos = lastMinute.stream()
                .filter(this::isOverAMinute)
                .mapToLong(Look::atNanos)
                .reduce(earlierBehindNanos, Math::max);
    }

    /** Whether it has had a minute's work since then, and still has so much. */
    boolean isBehind(long sinceNanos, long leftNanos) {
        return behindNanos >= sinceNanos
                && (double) lastMinute.getLast().queuedBytes >= bytesPerNano * (double) leftNanos;
    }

    private boolean isOverAMinute(Look look) {
        return (double) look.queuedBytes > bytesPerNano * Deadlines.HOLD_NANOS;
    }
}
