package io.foreflow.planner;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Lines shuffles up. A tenant's go by priority and then smallest first. Tenants' lines are merged as fair queueing
 * would, by the bytes that each tenant must have had for a shuffle to end, so no tenant can starve another.
 */
final class Precedence {
    private Precedence() {}

    static List<ShuffleState> lineUp(List<ShuffleState> shuffles, List<JobRule> rules) {
        List<ShuffleState> order = new ArrayList<>(shuffles);
        for (ShuffleState shuffle : order) {
            shuffle.rule = rules.stream()
                    .filter(rule -> rule.matches(shuffle.job))
                    .findFirst()
                    .orElse(JobRule.DEFAULT);
        }
        order.sort(Comparator.<ShuffleState>comparingInt(shuffle -> -shuffle.rule.priority())
                .thenComparingLong(shuffle -> shuffle.remainingBytes));
        Object2LongOpenHashMap<String> bytesByTenant = new Object2LongOpenHashMap<>();
        for (ShuffleState shuffle : order) {
            shuffle.tenantBytes =
                    shuffle.remainingBytes + bytesByTenant.addTo(shuffle.rule.tenant(), shuffle.remainingBytes);
        }
        order.sort(Comparator.comparingLong(shuffle -> shuffle.tenantBytes));
        return order;
    }
}
