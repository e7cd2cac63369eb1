package io.foreflow.controller.planner;

import io.foreflow.common.model.Topology;
import io.foreflow.controller.planner.demand.DiskReadings;
import io.foreflow.controller.planner.demand.ReducerSums;
import io.foreflow.controller.planner.demand.ShuffleState;
import io.foreflow.controller.planner.demand.Shuffles;
import io.foreflow.controller.planner.jobs.Foresight;
import io.foreflow.controller.planner.order.Backlog;
import io.foreflow.controller.planner.order.Ordering;
import io.foreflow.controller.planner.order.Precedence;
import io.foreflow.controller.planner.order.PulsedList;
import io.foreflow.controller.planner.order.Ranks;
import io.foreflow.controller.planner.order.Urgency;
import io.foreflow.controller.planner.paths.FlatTopology;
import io.foreflow.controller.planner.paths.RackRates;
import io.foreflow.wire.Accuracy;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Observation;
import io.foreflow.wire.StandingPlan;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The half of a planner that keeps every host's demand and disks, and ranks the shuffles. A round reads all of that, which
 * takes tenths of a second in a large cluster. So it shares no state with the half that follows transfers, and can have a
 * thread of its own. See journal/ten-thousand-hosts.md.
 */
final class ShuffleOrder {
    /** What it needs of the other half, copied at one moment. */
    record Traffic(List<ReducerSums> reducers, RackRates rates, long atNanos) {}

    final Shuffles shuffles;
    final DiskReadings disks;
    final FlatTopology layout;
    Runnable pulse = () -> {};

    private final Urgency urgency;
    private final Precedence precedence = new Precedence();
    private final Ordering ordering;
    private final Map<Integer, Accuracy> accuracyByHost = new HashMap<>();

    ShuffleOrder(Topology topology, Foresight foresight, boolean brakes) {
        layout = new FlatTopology(topology);
        disks = new DiskReadings(layout.nicBytesPerSecond);
        shuffles = new Shuffles(disks, () -> pulse.run());
        urgency = new Urgency(foresight);
        ordering = new Ordering(layout, disks, brakes);
    }

    void observed(int host, Observation observation, long nowNanos) {
        for (int i = 0; i < observation.getDemandsCount(); i++) {
            shuffles.demanded(host, observation.getDemands(i), nowNanos);
            pulse.run();
        }
        observation.getReducersList().forEach(reducer -> shuffles.hinted(reducer, nowNanos));
        if (observation.getDisksCount() > 0) {
            disks.observed(host, observation.getDisksList());
            accuracyByHost.put(host, observation.getAccuracy());
        }
    }

    void follow(Traffic traffic) {
        shuffles.follow(traffic.reducers());
    }

    /** Adds the shuffles' rows to a plan, once it has followed the traffic. Returns the seconds of work that the busiest disk or link has left. */
    double rank(Traffic traffic, StandingPlan.Builder plan, Consumer<Advice> feed) {
        long nowNanos = traffic.atNanos();
        List<ShuffleState> active = pulsed(shuffles.toPlan(nowNanos));
        Backlog backlog = new Backlog(layout, traffic.rates(), disks);
        urgency.weigh(active, backlog, pulse);
        ordering.rank(pulsed(precedence.lineUp(active, backlog, nowNanos)), backlog, nowNanos);
        Shuffles.stage(active, feed);
        Ranks ranks = Ranks.of(active);
        active.sort(Comparator.comparingLong(shuffle -> shuffle.key));
        active.forEach(shuffle -> ranks.write(shuffle, plan));
        return backlog.longestSeconds();
    }

    PlanView view(Traffic traffic, PathsView paths) {
        follow(traffic);
        return new Viewer(layout, disks, accuracyByHost.values())
                .view(
                        pulsed(shuffles.active(traffic.atNanos())),
                        new Backlog(layout, traffic.rates(), disks),
                        paths,
                        pulse);
    }

    private <T> List<T> pulsed(List<T> list) {
        return new PulsedList<>(list, pulse);
    }
}
