package io.foreflow.controller.planner;

import io.foreflow.wire.PortCounters;

/**
 * What one direction of one uplink can carry for Foreflow, inferred from old counters. It estimates only what the ledger
 * cannot see, lost capacity and other traffic. Neither depends on where transfers are placed, so acting on the estimate
 * does not feed back into it, however old the counters are.
 */
final class LinkEstimate {
    private static final long WINDOW_NANOS = 700_000_000;
    /** A queue that would take less to drain is only packets in passing. */
    private static final double BACKLOG_SECONDS = 0.0002;

    /** Shares of the nominal rate within which a difference is taken for noise. */
    private static final double CAPACITY_NOISE = 0.2;

    private static final double UNSEEN_NOISE = 0.2;
    private static final double SMOOTHING = 0.4;
    /** A link that had no backlog may have recovered. It is given more to find out, sooner if it is well used. */
    private static final double BUSY_RECOVERY = 1.12;

    private static final double IDLE_RECOVERY = 1.02;
    private static final double WELL_USED = 0.75;
    /** Keeps a trickle on any live link, or its recovery would never show. */
    private static final double FLOOR = 0.02;

    private final double nominal;
    private double capacity;
    private double unseen;
    private double load;
    private boolean up = true;

    private boolean started;
    private long startNanos;
    private long startBytes;
    private long startOwnBytes;
    private boolean backlogged;

    LinkEstimate(double nominalBytesPerSecond) {
        nominal = nominalBytesPerSecond;
        capacity = nominal;
    }

    /** @param ownBytes of placed transfers that had completed on this link when the counters were read */
    void counted(PortCounters port, long sampledNanos, long ownBytes) {
        up = port.getUp();
        boolean queued = (double) port.getQueuedBytes() > BACKLOG_SECONDS * nominal;
        backlogged &= queued;
        long nanos = sampledNanos - startNanos;
        // A switch that has started again counts from 0, on another clock.
        boolean continuous = started && up && nanos >= 0 && port.getBytes() >= startBytes;
        if (continuous && nanos < WINDOW_NANOS) {
            return;
        }
        if (continuous) {
            double perSecond = 1e9 / (double) nanos;
            update(
                    (double) (port.getBytes() - startBytes) * perSecond,
                    (double) (ownBytes - startOwnBytes) * perSecond);
        }
        started = up;
        startNanos = sampledNanos;
        startBytes = port.getBytes();
        startOwnBytes = ownBytes;
        backlogged = queued;
    }

    boolean isUp() {
        return up;
    }

    double loadBytesPerSecond() {
        return load;
    }

    double capacityBytesPerSecond() {
        return capacity > (1 - CAPACITY_NOISE) * nominal ? nominal : capacity;
    }

    /** Small fetches, hashed transfers and whatever no agent sees. */
    double unseenBytesPerSecond() {
        return Math.max(0, unseen);
    }

    /** @param evenlyUnseen the least unseen rate among the rack's links, which is no reason to prefer one of them */
    double availableBytesPerSecond(double evenlyUnseen) {
        if (!up) {
            return 0;
        }
        double excess = unseen - evenlyUnseen;
        return Math.max(FLOOR * nominal, capacityBytesPerSecond() - (excess > UNSEEN_NOISE * nominal ? excess : 0));
    }

    private void update(double rate, double ownRate) {
        load = rate;
        unseen += SMOOTHING * (rate - ownRate - unseen);
        if (backlogged) {
            capacity = rate < capacity / 2 ? rate : capacity + SMOOTHING * (rate - capacity);
        } else {
            capacity *= rate > WELL_USED * capacity ? BUSY_RECOVERY : IDLE_RECOVERY;
        }
        capacity = Math.min(nominal, Math.max(capacity, Math.max(rate, FLOOR * nominal)));
    }
}
