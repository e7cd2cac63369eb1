package io.foreflow.controller.watch;

import io.foreflow.common.model.Topology;
import io.foreflow.controller.planner.PlanView;
import io.foreflow.controller.planner.PlanView.LinkView;
import io.foreflow.controller.planner.jobs.Slowdowns;
import io.foreflow.wire.Slowdown;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Which uplinks are down or weak, by the switches' counters, and when they have been. */
final class LinkFaults {
    private static final int ENDED_MAX = 1000;
    private static final double WEAK_SHARE = 0.75;

    /** The counters show a dead link within this time. */
    private static final long NOTICED_MILLIS = 5000;

    /**
     * @param capacityShare the latest estimate of what it can carry, over its nominal rate; 0 if it is down
     * @param meanShare the mean of its {@code samples} estimates, which climb before it counts as sound again
     */
    record Fault(
            int rack,
            String link,
            double capacityShare,
            double meanShare,
            int samples,
            long fromMillis,
            long toMillis) {
        Fault goingOn(double share, long nowMillis) {
            return new Fault(
                    rack,
                    link,
                    share,
                    (meanShare * samples + share) / (samples + 1),
                    samples + 1,
                    fromMillis,
                    nowMillis);
        }

        boolean isDown() {
            return capacityShare == 0;
        }

        @Override
        public String toString() {
            return link + (isDown() ? " down" : " at about " + Words.percent(capacityShare));
        }
    }

    private final ArrayDeque<Fault> ended = new ArrayDeque<>();
    private Map<String, Fault> current = Map.of();
    /** Since when each rack has had no uplink. */
    private final Map<Integer, Long> cutOffMillis = new TreeMap<>();

    private long watchedSinceMillis = Long.MIN_VALUE;
    private long takenMillis;

    void take(PlanView view, long nowMillis) {
        watchedSinceMillis = nowMillis - takenMillis > NOTICED_MILLIS ? nowMillis : watchedSinceMillis;
        takenMillis = nowMillis;
        Map<String, Fault> earlier = new HashMap<>(current);
        current = new HashMap<>();
        for (int rack = 0; rack < view.racks().size(); rack++) {
            PlanView.RackView links = view.racks().get(rack);
            int down = 0;
            for (int spine = 0; spine < links.up().size(); spine++) {
                double share = Math.min(
                        capacityShare(links.up().get(spine)),
                        capacityShare(links.down().get(spine)));
                if (share < WEAK_SHARE) {
                    String link = "rack" + rack + "/spine" + spine;
                    Fault before = earlier.remove(link);
                    current.put(
                            link,
                            before == null
                                    ? new Fault(rack, link, share, share, 1, nowMillis, nowMillis)
                                    : before.goingOn(share, nowMillis));
                    down += share == 0 ? 1 : 0;
                }
            }
            if (down == links.up().size()) {
                cutOffMillis.putIfAbsent(rack, nowMillis);
            } else {
                cutOffMillis.remove(rack);
            }
        }
        ended.addAll(earlier.values());
        while (ended.size() > ENDED_MAX) {
            ended.removeFirst();
        }
    }

    List<String> now(Predicate<Fault> which, Function<Fault, String> words) {
        return current.values().stream().filter(which).map(words).sorted().toList();
    }

    /** The racks whose every uplink is down, unless the shuffle had already fallen silent before. */
    List<Integer> racksCutOffFrom(Measured shuffle) {
        return cutOffMillis.entrySet().stream()
                .filter(rack -> shuffle.activeMillis() >= rack.getValue() - NOTICED_MILLIS)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Only a leader hears from the switches, and they tell of no past. */
    boolean wereWatchedThroughout(Measured shuffle) {
        return watchedSinceMillis <= shuffle.firstFetchMillis();
    }

    List<Fault> during(Measured shuffle) {
        return Stream.concat(ended.stream(), current.values().stream())
                .filter(fault -> shuffle.overlaps(fault.fromMillis, fault.toMillis))
                .toList();
    }

    /** By a clock that is so far ahead. */
    Stream<Slowdowns.Fault> asSlowdowns(Topology topology, long aheadMillis) {
        return Stream.concat(ended.stream(), current.values().stream())
                .map(fault -> new Slowdowns.Fault(
                        Slowdown.newBuilder().setUplink(fault.link).build(),
                        fault.meanShare,
                        fault.fromMillis + aheadMillis,
                        fault.toMillis + aheadMillis,
                        hosts -> hosts.stream()
                                .anyMatch(host -> host < topology.hosts().size()
                                        && topology.hosts().get(host).rack() == fault.rack)));
    }

    private static double capacityShare(LinkView link) {
        return link.up() ? link.capacity() / link.nominal() : 0;
    }
}
