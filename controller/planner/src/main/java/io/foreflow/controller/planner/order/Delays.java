package io.foreflow.controller.planner.order;

import static io.foreflow.common.plan.StandingPlans.DELAY_MILLIS_MAX;

import io.foreflow.controller.planner.demand.ShuffleState;
import io.foreflow.controller.planner.jobs.Outlook.Application;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Comparator;
import java.util.List;

/**
 * For how many milliseconds each application lets others overtake its reads, by its key. That orders tables too, which have no
 * rank. One application cannot keep the disks busy, so a strict order loses: journal/order-of-applications.md has the figures.
 */
final class Delays {
    /** An application whose shuffles need less of the whole cluster neither waits nor is waited for. */
    private static final double SMALL_SECONDS = 1;

    /** The delay is whole for a chain that is shorter by this part. */
    private static final double SPARE_SHARE = 0.2;

    private Delays() {}

    /** Each gives way to those that more is waiting for, until its own chain is as long as theirs. */
    static Long2IntMap byChains(List<Application> applications, Backlog backlog) {
        double secondsPerByte = backlog.secondsIfSpread(1);
        List<Application> large = applications.stream()
                .filter(application -> secondsPerByte * (double) application.usualBytes() >= SMALL_SECONDS)
                .sorted(Comparator.comparingDouble(application -> -application.afterSeconds()))
                .toList();
        Long2IntMap delays = new Long2IntOpenHashMap();
        double longestSeconds = 0;
        int ahead = 0;
        for (Application application : large) {
            while (large.get(ahead).afterSeconds() > application.afterSeconds()) {
                longestSeconds = Math.max(longestSeconds, large.get(ahead++).chainSeconds());
            }
            if (application.chainSeconds() < longestSeconds) {
                double spareShare = 1 - application.chainSeconds() / longestSeconds;
                delays.put(application.key(), (int) (DELAY_MILLIS_MAX * Math.min(1, spareShare / SPARE_SHARE)));
            }
        }
        return delays;
    }

    /** The operator's rules come before history, so a lower tier gives way to all of the first. */
    static Long2IntMap underRules(Long2IntMap byChains, List<ShuffleState> shuffles) {
        Long2IntMap tiers = new Long2IntOpenHashMap();
        shuffles.forEach(shuffle -> tiers.mergeInt(shuffle.jobKey, shuffle.tier, Math::min));
        if (tiers.values().intStream().allMatch(tier -> tier == 0)) {
            return byChains;
        }
        Long2IntMap delays = new Long2IntOpenHashMap();
        byChains.keySet().forEach(key -> delays.put(key, byChains.get(key) / 2));
        tiers.keySet().longStream().filter(key -> tiers.get(key) > 0).forEach(key -> delays.put(key, DELAY_MILLIS_MAX));
        return delays;
    }
}
