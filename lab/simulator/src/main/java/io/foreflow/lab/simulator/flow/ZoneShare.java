package io.foreflow.lab.simulator.flow;

import io.foreflow.lab.simulator.clock.Clock;
import java.util.concurrent.Executor;

/**
 * The flows that one zone sends over a {@link Link}, with that zone's copy of the link's water line. It troubles the
 * link only when its load leaves the range that the link has allowed it.
 */
final class ZoneShare extends FlowList {
    private final Clock clock;
    private final Link link;
    private final Executor toLink;
    final Executor fromLink;

    private double capacity;
    private int marginalClass = WaterLine.NONE;
    private double level;

    double load;
    private double loadLow;
    private double loadHigh;
    private double bytes;
    private long bytesAsOfNanos;

    ZoneShare(Clock clock, Link link, double capacity, Executor toLink, Executor fromLink) {
        this.clock = clock;
        this.link = link;
        this.capacity = capacity;
        this.toLink = toLink;
        this.fromLink = fromLink;
    }

    double offer(int priority) {
        return WaterLine.offer(priority, marginalClass, level, capacity);
    }

    void join(Flow flow, double rate) {
        add(flow);
        addLoad(rate);
    }

    void leave(Flow flow, double rate) {
        remove(flow);
        // Taking the whole load off with the last flow clears the rounding errors of all earlier sums.
        addLoad(size == 0 ? -load : -rate);
    }

    void addLoad(double change) {
        bytes = bytesCarried();
        bytesAsOfNanos = clock.nowNanos();
        load += change;
        if (load > loadHigh || load < loadLow) {
            allow(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
            toLink.execute(link.loadChanged);
        }
    }

    double bytesCarried() {
        return bytes + load * (double) (clock.nowNanos() - bytesAsOfNanos) * 1e-9;
    }

    /** How far the load may move from what it is now. */
    void allow(double fall, double rise) {
        loadLow = load - fall;
        loadHigh = load + rise;
    }

    /** Takes a new water line, and has the disks of the flows that it affects work out their rates again. */
    void follow(int newClass, double newLevel, double newCapacity) {
        int oldClass = marginalClass;
        double oldLevel = level;
        double oldCapacity = capacity;
        marginalClass = newClass;
        level = newLevel;
        capacity = newCapacity;
        for (int i = 0; i < size; i++) {
            Flow flow = items[i];
            double before = WaterLine.offer(flow.priority, oldClass, oldLevel, oldCapacity);
            double after = offer(flow.priority);
            if (after < flow.rate() || (after > before && before <= flow.rate())) {
                flow.disk.linkOfferChanged(flow);
            }
        }
    }
}
