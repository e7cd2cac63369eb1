package io.foreflow.lab.report;

import io.foreflow.lab.scenario.Effect;
import io.foreflow.lab.scenario.Effect.Fault;
import io.foreflow.lab.scenario.Event;
import io.foreflow.lab.scenario.Target;
import java.util.List;
import java.util.stream.DoubleStream;

/** What a scenario's events leave of a link's or disk's rate, over time. Capacities multiply, and other traffic adds up. */
record Condition(List<Interval> intervals) {
    record Interval(Effect effect, double fromS, double toS) {
        double keptShare() {
            return effect instanceof Effect.Capacity kept ? kept.share() : effect instanceof Fault ? 0 : 1;
        }
    }

    static Condition of(List<Event> events) {
        return new Condition(events.stream()
                .map(event -> new Interval(
                        event.effect(),
                        event.at().toMillis() / 1e3,
                        event.until().map(end -> end.toMillis() / 1e3).orElse(Double.MAX_VALUE)))
                .toList());
    }

    /** Keeps the events that touch this link, disk or machine's link. */
    Condition at(Target part) {
        return new Condition(intervals.stream()
                .filter(interval -> touches(interval.effect, part))
                .toList());
    }

    /** The targets of the events that leave it nothing, of those that begin before then. */
    List<Target> stoppedBy(double endS) {
        return intervals.stream()
                .filter(interval ->
                        interval.fromS < endS && new Condition(List.of(interval)).shareAt(interval.fromS) == 0)
                .map(interval -> interval.effect.target())
                .distinct()
                .toList();
    }

    double meanShare(double fromS, double toS) {
        if (intervals.isEmpty()) {
            return 1;
        }
        double[] edges = DoubleStream.concat(
                        DoubleStream.of(fromS, toS),
                        intervals.stream().flatMapToDouble(interval -> DoubleStream.of(interval.fromS, interval.toS)))
                .filter(edge -> fromS <= edge && edge <= toS)
                .sorted()
                .toArray();
        double sum = 0;
        for (int i = 1; i < edges.length; i++) {
            sum += shareAt(edges[i - 1]) * (edges[i] - edges[i - 1]);
        }
        return sum / (toS - fromS);
    }

    private double shareAt(double timeS) {
        double kept = 1;
        double taken = 0;
        for (Interval interval : intervals) {
            if (interval.fromS <= timeS && timeS < interval.toS) {
                kept *= interval.keptShare();
                taken += interval.effect instanceof Effect.Background other ? other.share() : 0;
            }
        }
        return Math.max(0, kept - taken);
    }

    private static boolean touches(Effect effect, Target part) {
        Target struck = effect.target();
        if (!(effect instanceof Fault fault)) {
            return struck.equals(part);
        }
        boolean stopsDisks = fault.kind() == Fault.Kind.KILL || fault.kind() == Fault.Kind.PAUSE;
        return switch (struck.kind()) {
            case SPINE -> part.kind() == Target.Kind.LINK && part.index() == struck.index();
            case LEAF -> part.kind() != Target.Kind.DISK && part.rack() == struck.rack();
            case MACHINE ->
                (part.kind() == Target.Kind.MACHINE || (part.kind() == Target.Kind.DISK && stopsDisks))
                        && part.rack() == struck.rack()
                        && part.index() == struck.index();
            default -> false;
        };
    }
}
