package io.foreflow.lab.simulator.flow;

import io.foreflow.lab.scenario.DiskModel;
import io.foreflow.lab.simulator.clock.Clock;
import io.foreflow.lab.simulator.clock.DeferredStep;
import io.foreflow.lab.simulator.clock.Timer;

/**
 * The source of flows, simulated exactly from event to event. Its streams share its time fairly, each limited by its
 * cap and its links. A new stream spends its first share on the seek.
 */
public final class SimulatedDisk extends FlowList {
    /** Less than this is rounding error. */
    private static final double DONE_BYTES = 1e-3;

    private static final double DONE_SECONDS = 1e-12;

    /** With this share of its rate to spare, what one stream takes makes no difference to the others. */
    private static final double NEARLY_IDLE = 0.9;

    private final Clock clock;
    private final WaterLine waterLine;
    private final DiskModel model;
    private final double seekSeconds;

    private final Timer nextEvent;
    private final DeferredStep settling;
    private double capacityShare = 1;
    private double capacity;
    private double slack;
    private long advancedNanos;
    private double bytesRead;
    private double busySeconds;
    private long seeks;

    SimulatedDisk(Clock clock, WaterLine waterLine, DiskModel model) {
        this.clock = clock;
        this.waterLine = waterLine;
        this.model = model;
        this.seekSeconds = (double) model.seek().toNanos() / 1e9;
        this.nextEvent = clock.timer(this::finishWhatIsDue);
        this.settling = clock.consequence(this::settle);
    }

    /** The flow crosses no link until {@link FlowNetwork} connects it. */
    public Flow open(long sizeBytes, Flow.Listener listener) {
        return open(sizeBytes, seekSeconds, listener);
    }

    /** The same for a flow that takes this long to reach. */
    public Flow open(long sizeBytes, double ownSeekSeconds, Flow.Listener listener) {
        advance();
        seeks += ownSeekSeconds > 0 ? 1 : 0;
        Flow flow = new Flow(this, sizeBytes, ownSeekSeconds, listener);
        add(flow);
        unsettle();
        return flow;
    }

    public double capacityShare() {
        return capacityShare;
    }

    public void setCapacityShare(double share) {
        capacityShare = share;
        unsettle();
    }

    public double bytesRead() {
        advance();
        return bytesRead;
    }

    /** Reading or seeking. */
    public double busySeconds() {
        advance();
        return busySeconds;
    }

    public long seeks() {
        return seeks;
    }

    /** What its flows have left. */
    public long unsentBytes() {
        advance();
        long bytes = 0;
        for (int i = 0; i < size; i++) {
            bytes += (long) items[i].remainingBytes;
        }
        return bytes;
    }

    /** Whether some stream will end, or finish its seek, if nothing changes. */
    public boolean isWorking() {
        return nextEvent.isSet();
    }

    /** If it had the disk to itself. A stream's wait for its share shows only when it ends. */
    double secondsLeft(Flow flow) {
        advance();
        return flow.seekSeconds + flow.remainingBytes / (model.bytesPerSecond(size) * capacityShare);
    }

    void close(Flow flow) {
        advance();
        remove(flow);
        flow.leaveLinks();
        unsettle();
    }

    void unsettle() {
        slack = 0;
        settling.request();
    }

    /** Spares a fast disk with hundreds of slow streams from going over them all for the sake of one. */
    void linkOfferChanged(Flow flow) {
        double linkOffer = flow.offerOfLanesBut(null);
        double rate = Flow.least(flow.cap, linkOffer);
        double change = rate - flow.diskRate;
        if (flow.seekSeconds > 0 || Flow.least(slack, slack - change) <= NEARLY_IDLE * capacity) {
            unsettle();
            return;
        }
        slack -= change;
        // Progress is kept as of the last advance, so restate it as if the new rate had held since then.
        double seconds = secondsSinceAdvance();
        flow.remainingBytes += change * seconds;
        bytesRead -= change * seconds;
        flow.linkOffer = linkOffer;
        flow.diskRate = rate;
        flow.flowAt(rate);
        long endNanos = (long) Math.ceil((flow.remainingBytes / rate - seconds) * 1e9);
        if (rate > 0 && endNanos < nextEvent.remainingNanos()) {
            nextEvent.setIn(endNanos);
        }
    }

    double secondsSinceAdvance() {
        return (double) (clock.nowNanos() - advancedNanos) * 1e-9;
    }

    private void advance() {
        double seconds = secondsSinceAdvance();
        advancedNanos = clock.nowNanos();
        if (seconds == 0 || capacity == 0) {
            return;
        }
        double grantedBytes = 0;
        for (int i = 0; i < size; i++) {
            Flow flow = items[i];
            double bytes = flow.diskRate * seconds;
            grantedBytes += bytes;
            if (flow.seekSeconds > 0) {
                double owed = flow.seekSeconds - bytes / capacity;
                flow.seekSeconds = owed > DONE_SECONDS ? owed : 0;
            } else {
                bytes = Flow.least(bytes, flow.remainingBytes);
                flow.remainingBytes -= bytes;
                bytesRead += bytes;
            }
        }
        busySeconds += grantedBytes / capacity;
    }

    private void finishWhatIsDue() {
        advance();
        unsettle();
        // Backwards, because closing a flow moves the last one into its place and listeners append new ones.
        for (int i = size - 1; i >= 0; i = Math.min(i, size) - 1) {
            Flow flow = items[i];
            if (flow.remainingBytes < DONE_BYTES) {
                flow.remainingBytes = 0;
                close(flow);
                flow.listener.finished();
            }
        }
    }

    private void settle() {
        advance();
        capacity = model.bytesPerSecond(size) * capacityShare;
        waterLine.clear();
        for (int i = 0; i < size; i++) {
            Flow flow = items[i];
            boolean seeking = flow.seekSeconds > 0;
            flow.linkOffer = seeking ? Double.POSITIVE_INFINITY : flow.offerOfLanesBut(null);
            flow.diskRate = seeking ? capacity : Flow.least(capacity, Flow.least(flow.cap, flow.linkOffer));
            waterLine.add(flow.diskPriority, flow.diskRate);
        }
        waterLine.fill(capacity);
        slack = waterLine.slack;
        double nextSeconds = Double.POSITIVE_INFINITY;
        for (int i = 0; i < size; i++) {
            nextSeconds = Flow.least(nextSeconds, grant(items[i]));
        }
        nextEvent.setIn((long) Math.ceil(nextSeconds * 1e9));
    }

    /** Gives a flow its share under the water line. Returns the seconds until its seek or its payload ends. */
    private double grant(Flow flow) {
        double offer = waterLine.marginalClass == WaterLine.NONE
                ? flow.diskRate + waterLine.slack
                : WaterLine.offer(flow.diskPriority, waterLine.marginalClass, waterLine.level, capacity);
        flow.diskRate = Flow.least(flow.diskRate, offer);
        if (flow.seekSeconds > 0) {
            return flow.diskRate > 0 ? flow.seekSeconds * capacity / flow.diskRate : Double.POSITIVE_INFINITY;
        }
        flow.sourceOffer = Flow.least(flow.cap, offer);
        flow.flowAt(flow.diskRate);
        return flow.remainingBytes < DONE_BYTES ? 0 : flow.remainingBytes / flow.diskRate;
    }
}
