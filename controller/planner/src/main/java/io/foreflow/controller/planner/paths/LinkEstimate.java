package io.foreflow.controller.planner.paths;

import io.foreflow.wire.PortCounters;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one direction of one uplink can carry for Foreflow, inferred from old counters. It estimates only what the ledger
 * cannot see, lost capacity and other traffic. Neither depends on where transfers are placed, so acting on the estimate
 * does not feed back into it, however old the counters are. A running transfer looks like other traffic until it ends,
 * so other traffic is averaged over a time so long that the rack's largest transfers are lost in the noise.
 */
public final class LinkEstimate {
    private static final long WINDOW_NANOS = 700_000_000;
    /** A queue that would take less to drain is only packets in passing. */
    private static final double BACKLOG_SECONDS = 0.0002;

    /** Shares of the nominal rate within which a difference is taken for noise. */
    private static final double CAPACITY_NOISE = 0.2;

    private static final double LOAD_NOISE = 0.02;
    private static final double UNSEEN_NOISE = 0.2;
    /** The most that running transfers may add to the unseen rate, or take off when they end. */
    private static final double RUNNING_ERROR = UNSEEN_NOISE / 2;

    /** What is left of a busy link is so little that smaller changes would keep changing its weight. */
    private static final double UNSEEN_STEP = 0.06;

    /** How much a window counts in an average. One that is longer than {@link #LONG_WINDOW_NANOS} counts as several. */
    private static final double SMOOTHING = 0.4;

    private static final double LONG_WINDOW_NANOS = 6e9;
    /** A link that {@link #isWorthTrying} is given more, sooner if it is well used. */
    private static final double BUSY_RECOVERY = 1.12;

    private static final double IDLE_RECOVERY = 1.02;
    private static final double WELL_USED = 0.75;
    /** An even share is no sign of a repair on a link that it has filled this lately. */
    private static final long CALM_NANOS = 20_000_000_000L;
    /** Keeps a trickle on any live link, or its recovery would never show. */
    private static final double FLOOR = 0.02;

    /** A reporter is silent once it has missed a report and is this late with the next. A reading may take as long. */
    private static final long LATE_NANOS = 10_000_000_000L;

    /** As late as this, its estimates are dropped. An outage that is shorter moves no transfers. */
    private static final long GONE_NANOS = 60_000_000_000L;

    /** Where a window began, and the ledger's totals where the window before it did. */
    private record Start(long nanos, long bytes, LinkTotals.OfPort own, LinkTotals.OfPort ownBefore) {}

    private final double nominal;
    private final Ceiling ceiling = new Ceiling();
    private double capacity;
    /** From when the capacity falls by more than noise until all of it is back, so that it cannot flicker. */
    private boolean weak;

    /** The most that it has carried while it was full, since its capacity last fell. */
    private double fullRate;

    /** In the last window it was full, and yet carried much less than that. */
    private boolean dipped;

    /** When it was last full. */
    private long fullNanos;

    /** When that interval of full windows began. */
    private long filledNanos;

    private double averageUnseen;
    private double unseen;
    /**
     * As it was before the last window, if that was long. Such windows end seconds apart on a rack's links, so a change on all of
     * them shows on one first.
     */
    private double earlierUnseen;

    /** Both are of the last window. */
    private double load;

    private boolean full;
    private boolean up = true;

    private boolean heard;
    /** On the planner's clock, as each reporter has its own. */
    private long heardNanos;

    private long reportIntervalNanos;

    /** Null until a window has begun. */
    private @Nullable Start start;

    private boolean backlogged;

    LinkEstimate(double nominalBytesPerSecond) {
        nominal = nominalBytesPerSecond;
        capacity = nominal;
    }

    /**
     * @param sampledNanos when the counters were true, on the reporter's clock
     * @param own the ledger's totals at that time
     * @param rack all of the rack's links in this direction
     */
    void counted(PortCounters port, long sampledNanos, long nowNanos, LinkTotals.OfPort own, List<LinkEstimate> rack) {
        reportIntervalNanos = heard ? nowNanos - heardNanos : 0;
        heardNanos = nowNanos;
        heard = true;
        up = port.getUp();
        boolean queued = (double) port.getQueuedBytes() > BACKLOG_SECONDS * nominal;
        backlogged &= queued;
        ceiling.counted(port.getBytes(), queued, sampledNanos);
        LinkTotals.OfPort ownBefore = own;
        // A switch that has started again counts from 0, on another clock.
        if (start != null && up && sampledNanos - start.nanos() >= 0 && port.getBytes() >= start.bytes()) {
            long nanos = sampledNanos - start.nanos();
            if (nanos < WINDOW_NANOS) {
                return;
            }
            double before = unseen;
            double perSecond = 1e9 / (double) nanos;
            update(
                    (double) (port.getBytes() - start.bytes()) * perSecond,
                    (double) (own.completedBytes() - start.own().completedBytes()) * perSecond,
                    Math.max(start.own().largestBytes(), own.largestBytes()) * perSecond,
                    // The queue at a window's start may be the work of transfers that had just ended.
                    own.peakOverMean(start.ownBefore(), start.own()),
                    1 - Math.pow(1 - SMOOTHING, Math.max(1, (double) nanos / LONG_WINDOW_NANOS)),
                    rack);
            earlierUnseen = (double) nanos >= LONG_WINDOW_NANOS ? before : unseen;
            ownBefore = start.own();
        }
        start = up ? new Start(sampledNanos, port.getBytes(), own, ownBefore) : null;
        backlogged = queued;
    }

    /**
     * A link that nobody reports is taken to be sound, as hashing takes it. Its last estimates would outlast any repair.
     */
    void forgetIfUnreported(long nowNanos) {
        if (isReported(nowNanos)) {
            return;
        }
        up = true;
        weak = false;
        ceiling.forget();
        capacity = nominal;
        fullRate = load = averageUnseen = unseen = earlierUnseen = 0;
    }

    boolean isReported(long nowNanos) {
        return !isLate(nowNanos, GONE_NANOS);
    }

    public boolean isUp() {
        return up;
    }

    public double loadBytesPerSecond() {
        return load;
    }

    public double capacityBytesPerSecond() {
        return weak ? capacity : nominal;
    }

    /** The share of its nominal rate that is left, by stricter evidence than {@link #capacityBytesPerSecond} asks for. */
    float provenShare() {
        return weak ? (float) Math.min(1, ceiling.bytesPerSecond() / nominal) : 1;
    }

    /** Small fetches, hashed transfers and whatever no agent sees. */
    public double unseenBytesPerSecond() {
        return Math.max(0, unseen);
    }

    double unseenAtMostBytesPerSecond() {
        return Math.max(unseenBytesPerSecond(), earlierUnseen);
    }

    /** @param evenlyUnseen the least unseen rate among the rack's links, which is no reason to prefer one of them */
    double availableBytesPerSecond(double evenlyUnseen) {
        if (!up) {
            return 0;
        }
        double excess = Math.min(unseen, earlierUnseen) - evenlyUnseen;
        return Math.max(FLOOR * nominal, capacityBytesPerSecond() - (excess > UNSEEN_NOISE * nominal ? excess : 0));
    }

    /**
     * @param ownRateError how far off running transfers may have put {@code ownRate}
     * @param peakOverMean of the number of transfers on the link
     */
    private void update(
            double rate,
            double ownRate,
            double ownRateError,
            double peakOverMean,
            double smoothing,
            List<LinkEstimate> rack) {
        load = rate;
        filledNanos = backlogged && !full ? heardNanos : filledNanos;
        full = backlogged;
        dipped &= full;
        double unseenSmoothing = Math.min(smoothing, RUNNING_ERROR * nominal / ownRateError);
        // However long the average, traffic that has stopped is forgotten at once.
        averageUnseen = Math.min(rate, averageUnseen + unseenSmoothing * (rate - ownRate - averageUnseen));
        if (Math.abs(averageUnseen - unseen) > UNSEEN_STEP * nominal) {
            unseen = averageUnseen;
        }
        if (backlogged && ceiling.isReachedNow()) {
            // It may have been full only while it had the most transfers. Fewer then took at least their part of its
            // capacity.
            double most = Math.min(capacity, rate + (peakOverMean - 1) * (rate - Math.max(0, averageUnseen)));
            wasFullAt(rate);
            most = Math.max(most, fullRate);
            capacity = most < capacity / 2 ? most : capacity + smoothing * (most - capacity);
        } else if (!backlogged && isWorthTrying(rack)) {
            capacity *= rate > WELL_USED * capacity ? BUSY_RECOVERY : IDLE_RECOVERY;
        }
        capacity = Math.min(nominal, Math.max(capacity, Math.max(rate, FLOOR * nominal)));
        weak = weak ? capacity < nominal : capacity <= (1 - CAPACITY_NOISE) * nominal;
        if (!weak) {
            ceiling.forget();
        }
    }

    /**
     * A link with a queue at both ends of a window may have idled in between, so one mild dip is no new fault. A link that
     * has got worse stays full.
     */
    private void wasFullAt(double rate) {
        boolean dips = rate < (1 - CAPACITY_NOISE) * fullRate;
        fullRate = (dips && dipped) || rate < fullRate / 2 ? rate : Math.max(rate, fullRate);
        dipped = dips;
        fullNanos = heardNanos;
    }

    /**
     * A link shows its capacity only while it is full, so finding out whether it has recovered may fill it, and move transfers to
     * it and back. That is of use only if another link is full, and is harmless if this one already bears an even share that is not about
     * what has filled it for a moment. The last load and queue of a link whose reporter is silent say nothing of either.
     */
    private boolean isWorthTrying(List<LinkEstimate> rack) {
        List<LinkEstimate> others = rack.stream()
                .filter(link -> link != this && link.up && !link.isLate(heardNanos, LATE_NANOS))
                .toList();
        double evenLoad =
                others.stream().mapToDouble(link -> link.load).average().orElse(0);
        boolean mayBeAtItsLimit = fullNanos - filledNanos < CALM_NANOS
                && load > WELL_USED * fullRate
                && load <= fullRate + LOAD_NOISE * nominal;
        return others.stream().anyMatch(link -> link.full)
                || (load >= evenLoad - LOAD_NOISE * nominal
                        && heardNanos - fullNanos >= CALM_NANOS
                        && !mayBeAtItsLimit);
    }

    private boolean isLate(long nowNanos, long byNanos) {
        return !heard || nowNanos - heardNanos > 2 * reportIntervalNanos + byNanos;
    }
}
