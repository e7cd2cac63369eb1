package io.foreflow.sim.flow;

import io.foreflow.sim.clock.Clock;
import io.foreflow.sim.clock.Timer;
import java.util.function.Consumer;

/**
 * One direction of a link. It offers each flow a rate from its {@link WaterLine}, and flows take the least of their
 * offers. When every link that limits anyone is exactly full, and none is overfull, the rates are the exact max-min
 * ones. So the link watches only its own surplus of bytes, works the line out again when that has drifted by a small
 * budget, and aims off its capacity until the surplus is paid back. No byte of capacity is made or lost.
 */
public final class Link {
    /** A surplus of one budget shifts the aim by the inverse of this. */
    private static final double PAYBACK_BUDGETS = 20;
    /** The aim stays within this share of the capacity. */
    private static final double AIM_OFF_MAX = 0.5;
    /** The timer is set for a mismatch this much larger than the present one, so that most changes leave it alone. */
    private static final double MISMATCH_MARGIN = 1.5;

    private static final double MISMATCH_MIN = 0.01;
    private static final double ROUNDING = 1e-9;

    private final Clock clock;
    private final WaterLine waterLine;
    private final double nominal;
    private final double toleranceSeconds;
    private final FlowList flows = new FlowList();
    private final Timer review;

    private double capacity;
    private double background;
    private int marginalClass = WaterLine.NONE;
    private double level;

    private double load;
    private double loadLow = Double.NEGATIVE_INFINITY;
    private double loadHigh;
    /** Flows' bytes so far are {@code carriedBytes + load * (now - accountedNanos)}, whatever the load did between. */
    private double carriedBytes;

    private long accountedNanos;
    private double accountedBytes;
    private double backgroundBytes;
    /** Bytes carried beyond the capacity; negative when flows were held back though there was room. */
    private double surplusBytes;

    private double surplusAtShareBytes;

    Link(Clock clock, WaterLine waterLine, double nominal, double toleranceSeconds) {
        this.clock = clock;
        this.waterLine = waterLine;
        this.nominal = nominal;
        this.toleranceSeconds = toleranceSeconds;
        this.capacity = nominal;
        this.loadHigh = nominal * (1 + ROUNDING);
        this.review = clock.timer(this::review);
    }

    /** Both are shares of the nominal rate, and background traffic takes its own first. */
    public void setCondition(double capacityShare, double backgroundShare) {
        double newBackground = nominal * Math.min(capacityShare, backgroundShare);
        double newCapacity = nominal * capacityShare - newBackground;
        if (newCapacity == capacity && newBackground == background) {
            return;
        }
        account();
        background = newBackground;
        capacity = newCapacity;
        surplusBytes = 0;
        share();
        forEachFlow(flow -> flow.disk.unsettle());
    }

    public boolean isUp() {
        return capacity + background > 0;
    }

    public double nominalBytesPerSecond() {
        return nominal;
    }

    /** Background traffic included. */
    public double bytesCarried() {
        double seconds = secondsSinceAccount();
        return carriedBytes + backgroundBytes + (load + background) * seconds;
    }

    /** How many flows would go faster but for this link. */
    public int flowsHeldBack() {
        if (marginalClass == WaterLine.NONE && load < capacity * (1 - ROUNDING)) {
            return 0;
        }
        int held = 0;
        for (int i = 0; i < flows.size; i++) {
            Flow flow = flows.items[i];
            held += flow.heldBack && offer(flow.priority) <= flow.linkOffer ? 1 : 0;
        }
        return held;
    }

    /** The action must not open, move or close flows. */
    public void forEachFlow(Consumer<Flow> action) {
        for (int i = 0; i < flows.size; i++) {
            action.accept(flows.items[i]);
        }
    }

    double offer(int priority) {
        return WaterLine.offer(priority, marginalClass, level, capacity);
    }

    void join(Flow flow, double rate) {
        flows.add(flow);
        addLoad(rate);
    }

    void leave(Flow flow, double rate) {
        flows.remove(flow);
        // Taking the whole load off the last flow clears the rounding errors of all earlier sums.
        addLoad(flows.size == 0 ? -load : -rate);
    }

    void addLoad(double change) {
        load += change;
        carriedBytes -= change * secondsSinceAccount();
        if (load > loadHigh || load < loadLow) {
            account();
            setReview();
        }
    }

    private double secondsSinceAccount() {
        return (double) (clock.nowNanos() - accountedNanos) * 1e-9;
    }

    private void account() {
        double seconds = secondsSinceAccount();
        accountedNanos = clock.nowNanos();
        carriedBytes += load * seconds;
        backgroundBytes += background * seconds;
        surplusBytes += carriedBytes - accountedBytes - capacity * seconds;
        accountedBytes = carriedBytes;
        if (marginalClass == WaterLine.NONE) {
            // Room that nobody wanted cannot be used later.
            surplusBytes = Math.max(0, surplusBytes);
        }
    }

    /** Grows with the flows, because a review costs more and each flow's part of the error is less. */
    private double budgetBytes() {
        return capacity * toleranceSeconds * Math.sqrt(Math.max(1, flows.size));
    }

    private double driftBytes() {
        return marginalClass == WaterLine.NONE ? surplusBytes : Math.abs(surplusBytes - surplusAtShareBytes);
    }

    private void setReview() {
        if (capacity == 0 || (marginalClass == WaterLine.NONE && load <= capacity * (1 + ROUNDING))) {
            loadLow = Double.NEGATIVE_INFINITY;
            loadHigh = capacity == 0 ? Double.POSITIVE_INFINITY : capacity * (1 + ROUNDING);
            review.cancel();
            return;
        }
        double mismatch = Math.max(MISMATCH_MARGIN * Math.abs(load - capacity), MISMATCH_MIN * capacity);
        loadLow = capacity - mismatch;
        loadHigh = capacity + mismatch;
        review.setIn(1 + (long) (1e9 * Math.max(0, budgetBytes() - driftBytes()) / mismatch));
    }

    private void review() {
        account();
        if (driftBytes() >= budgetBytes() / 2) {
            share();
        } else {
            setReview();
        }
    }

    private void share() {
        waterLine.clear();
        for (int i = 0; i < flows.size; i++) {
            Flow flow = flows.items[i];
            waterLine.add(flow.priority, Flow.least(flow.sourceOffer, flow.offerOfLinksBut(this)));
        }
        double aimOff = capacity == 0 ? 0 : surplusBytes / (PAYBACK_BUDGETS * budgetBytes());
        waterLine.fill(capacity * (1 - Math.max(-AIM_OFF_MAX, Math.min(AIM_OFF_MAX, aimOff))));
        int oldClass = marginalClass;
        double oldLevel = level;
        marginalClass = waterLine.marginalClass;
        level = Flow.least(waterLine.level, capacity);
        surplusAtShareBytes = surplusBytes;
        for (int i = 0; i < flows.size; i++) {
            Flow flow = flows.items[i];
            double before = WaterLine.offer(flow.priority, oldClass, oldLevel, capacity);
            double after = offer(flow.priority);
            if (after < flow.rate() || (after > before && before <= flow.rate() && flow.heldBack)) {
                flow.disk.unsettle();
            }
        }
        account();
        setReview();
    }
}
