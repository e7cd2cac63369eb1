package io.foreflow.lab.simulator.flow;

import io.foreflow.lab.simulator.clock.Clock;
import io.foreflow.lab.simulator.clock.Timer;
import io.foreflow.lab.simulator.clock.Zone;
import java.util.List;
import java.util.function.Consumer;

/**
 * One direction of a link. It offers each flow a rate from its {@link WaterLine}, and flows take the least of their
 * offers. When every link that limits anyone is exactly full, and none is overfull, the rates are the exact max-min
 * ones. So the link watches only its own surplus of bytes, works the line out again when that has drifted by a small
 * budget, and aims off its capacity until the surplus is paid back.
 */
public final class Link {
    /** A surplus is paid back over this long. A faster payback makes links that share flows swing against each other. */
    private static final double PAYBACK_SECONDS = 0.1;
    /** Or over this many budgets, if that is longer. */
    private static final double PAYBACK_BUDGETS = 20;
    /** The aim stays within this share of the capacity. */
    private static final double AIM_OFF_MAX = 0.5;
    /** The timer is set for a mismatch this much larger than the present one, so that most changes leave it alone. */
    private static final double MISMATCH_MARGIN = 1.5;

    private static final double MISMATCH_MIN = 0.01;
    private static final double ROUNDING = 1e-9;

    final Runnable loadChanged = () -> {
        account();
        setReview();
    };

    private final Clock clock;
    private final WaterLine waterLine;
    private final double nominal;
    private final double toleranceSeconds;
    private final ZoneShare[] lanes;
    private final Timer review;

    private double capacity;
    private double background;
    private boolean limiting;

    // As of the last account.
    private long accountedNanos;
    private int flows;
    private double load;
    private double flowBytes;
    private double backgroundBytes;
    /** Bytes carried beyond the capacity; negative when flows were held back though there was room. */
    private double surplusBytes;

    private double surplusAtShareBytes;

    /** {@code home} runs the link, and must be the only sender or else the hub. */
    Link(Zone home, List<Zone> senders, WaterLine waterLine, double nominal, double toleranceSeconds) {
        this.clock = home.clock();
        this.waterLine = waterLine;
        this.nominal = nominal;
        this.toleranceSeconds = toleranceSeconds;
        this.capacity = nominal;
        this.review = clock.timer(this::review);
        this.lanes = senders.stream()
                .map(zone -> new ZoneShare(zone.clock(), this, nominal, home.postFrom(zone), zone.postFrom(home)))
                .toArray(ZoneShare[]::new);
    }

    /** Both are shares of the nominal rate, and background traffic takes its own first. */
    public void setCondition(double capacityShare, double backgroundShare) {
        double newBackground = nominal * Math.min(capacityShare, backgroundShare);
        double newCapacity = nominal * capacityShare - newBackground;
        if (newCapacity != capacity || newBackground != background) {
            account();
            background = newBackground;
            capacity = newCapacity;
            surplusBytes = 0;
            share();
        }
    }

    public boolean isUp() {
        return capacity + background > 0;
    }

    public double nominalBytesPerSecond() {
        return nominal;
    }

    /** Background traffic included. */
    public double bytesCarried() {
        return withFlowBytes(backgroundBytes + background * secondsSinceAccount());
    }

    public double flowBytesCarried() {
        return withFlowBytes(0);
    }

    private double withFlowBytes(double otherBytes) {
        double bytes = otherBytes;
        for (ZoneShare lane : lanes) {
            bytes += lane.bytesCarried();
        }
        return bytes;
    }

    /** How many flows would go faster but for this link. */
    public int flowsHeldBack() {
        double present = 0;
        for (ZoneShare lane : lanes) {
            present += lane.load;
        }
        if (!limiting && present < capacity * (1 - ROUNDING)) {
            return 0;
        }
        int held = 0;
        for (ZoneShare lane : lanes) {
            for (int i = 0; i < lane.size; i++) {
                Flow flow = lane.items[i];
                held += flow.heldBack && lane.offer(flow.priority) <= flow.linkOffer ? 1 : 0;
            }
        }
        return held;
    }

    /** The action must not open, move or close flows. */
    public void forEachFlow(Consumer<Flow> action) {
        for (ZoneShare lane : lanes) {
            lane.forEachFlow(action);
        }
    }

    ZoneShare lane(int sender) {
        return lanes[sender];
    }

    /** How long it needs for a surplus that no flow is left to pay back. */
    long unpaidNanos() {
        double unpaidBytes = surplusBytes - flowBytes - capacity * secondsSinceAccount();
        for (ZoneShare lane : lanes) {
            if (lane.size > 0) {
                return 0;
            }
            unpaidBytes += lane.bytesCarried();
        }
        // Less than a byte is rounding error.
        return unpaidBytes < 1 || capacity == 0 ? 0 : (long) Math.ceil(1e9 * unpaidBytes / capacity);
    }

    private double secondsSinceAccount() {
        return (double) (clock.nowNanos() - accountedNanos) * 1e-9;
    }

    private void account() {
        double seconds = secondsSinceAccount();
        accountedNanos = clock.nowNanos();
        backgroundBytes += background * seconds;
        surplusBytes -= flowBytes + capacity * seconds;
        flows = 0;
        load = 0;
        flowBytes = 0;
        for (ZoneShare lane : lanes) {
            flows += lane.size;
            load += lane.load;
            flowBytes += lane.bytesCarried();
        }
        // Room that nobody wanted cannot be used later.
        surplusBytes = limiting ? surplusBytes + flowBytes : Math.max(0, surplusBytes + flowBytes);
    }

    /** Grows with the flows, because a review costs more and each flow's part of the error is less. */
    private double budgetBytes() {
        return capacity * toleranceSeconds * Math.sqrt(Math.max(1, flows));
    }

    private double driftBytes() {
        return limiting ? Math.abs(surplusBytes - surplusAtShareBytes) : surplusBytes;
    }

    private void setReview() {
        double room = capacity * (1 + ROUNDING) - load;
        if (capacity == 0 || (!limiting && room >= 0)) {
            allow(Double.POSITIVE_INFINITY, capacity == 0 ? Double.POSITIVE_INFINITY : room);
            review.cancel();
            return;
        }
        double mismatch = Math.max(MISMATCH_MARGIN * Math.abs(load - capacity), MISMATCH_MIN * capacity);
        allow(load - (capacity - mismatch), capacity + mismatch - load);
        review.setIn(1 + (long) (1e9 * Math.max(0, budgetBytes() - driftBytes()) / mismatch));
    }

    private void allow(double fall, double rise) {
        for (ZoneShare lane : lanes) {
            lane.allow(fall / lanes.length, rise / lanes.length);
        }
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
        for (ZoneShare lane : lanes) {
            for (int i = 0; i < lane.size; i++) {
                Flow flow = lane.items[i];
                waterLine.add(flow.priority, Flow.least(flow.sourceOffer, flow.offerOfLanesBut(lane)));
            }
        }
        double paybackBytes = Math.max(PAYBACK_SECONDS * capacity, PAYBACK_BUDGETS * budgetBytes());
        double aimOff = capacity == 0 ? 0 : surplusBytes / paybackBytes;
        waterLine.fill(capacity * (1 - Math.max(-AIM_OFF_MAX, Math.min(AIM_OFF_MAX, aimOff))));
        int marginalClass = waterLine.marginalClass;
        double level = Flow.least(waterLine.level, capacity);
        double offered = capacity;

        limiting = marginalClass != WaterLine.NONE;
        surplusBytes = limiting ? surplusBytes : Math.max(0, surplusBytes);
        surplusAtShareBytes = surplusBytes;
        allow(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
        for (ZoneShare lane : lanes) {
            lane.fromLink.execute(() -> lane.follow(marginalClass, level, offered));
        }
        account();
        setReview();
    }
}
