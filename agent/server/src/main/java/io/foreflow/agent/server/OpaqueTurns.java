package io.foreflow.agent.server;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Paces connections that cannot be parsed, such as encrypted ones. Their requests look like any other message, so none
 * is held; instead only so many may stream at once, in turns. A short reply never needs a turn.
 */
final class OpaqueTurns {
    static final long TURN_MAX_NANOS = 500_000_000;
    /** Turns shorten so that a whole round fits in this, which is far from any framework's timeout. */
    static final long ROUND_NANOS = 5_000_000_000L;
    /** Longer than the gaps that a busy disk leaves in one stream. */
    static final long IDLE_NANOS = 120_000_000;

    private final int streamsMax;
    private final long freeBytes;
    private final List<Pass> streaming = new ArrayList<>();
    private final ArrayDeque<Pass> waiting = new ArrayDeque<>();

    /** A burst of more than {@code freeBytes} needs a turn. */
    OpaqueTurns(int streamsMax, long freeBytes) {
        this.streamsMax = streamsMax;
        this.freeBytes = freeBytes;
    }

    /** {@code resume} is told when the connection may be read again. */
    Pass join(Runnable resume) {
        return new Pass(resume);
    }

    /** Ends idle and long turns. Call it every few tens of milliseconds. */
    void rotate(long nowNanos) {
        long turnNanos = Math.min(TURN_MAX_NANOS, ROUND_NANOS * streamsMax / Math.max(1, waiting.size()));
        for (Pass pass : List.copyOf(streaming)) {
            if (nowNanos - pass.lastNanos >= IDLE_NANOS || nowNanos - pass.turnSinceNanos >= turnNanos) {
                pass.leave(nowNanos);
            }
        }
    }

    private void admit(long nowNanos) {
        while (streaming.size() < streamsMax && !waiting.isEmpty()) {
            Pass next = waiting.removeFirst();
            next.waits = false;
            next.turnSinceNanos = nowNanos;
            next.lastNanos = nowNanos;
            streaming.add(next);
            next.resume.run();
        }
    }

    /** One connection's place. */
    final class Pass {
        private final Runnable resume;
        private boolean queued;
        private boolean waits;
        private long burstBytes;
        private long lastNanos;
        private long turnSinceNanos;

        private Pass(Runnable resume) {
            this.resume = resume;
        }

        boolean mayRead() {
            return !waits;
        }

        void read(long bytes, long nowNanos) {
            burstBytes = bytes + (nowNanos - lastNanos < IDLE_NANOS ? burstBytes : 0);
            lastNanos = nowNanos;
            if (burstBytes > freeBytes && !queued) {
                queued = true;
                waits = true;
                waiting.add(this);
                admit(nowNanos);
            }
        }

        /** Gives up its turn or its place in the queue. */
        void leave(long nowNanos) {
            queued = false;
            waits = false;
            streaming.remove(this);
            waiting.remove(this);
            admit(nowNanos);
        }
    }
}
