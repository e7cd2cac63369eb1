package io.foreflow.sim.fetch;

import io.foreflow.scenario.Cluster;
import io.foreflow.wire.Rule;
import io.foreflow.wire.Rules;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;

/** Each leaf's path rules. A table refuses what does not fit. */
final class RuleTables {
    private final Cluster cluster;
    private final Long2IntMap[] spineByMatch;
    private int peak;
    private long overflows;

    RuleTables(Cluster cluster) {
        this.cluster = cluster;
        spineByMatch = new Long2IntMap[cluster.racks()];
        Arrays.setAll(spineByMatch, rack -> new Long2IntOpenHashMap());
    }

    void install(int rack, Rules rules) {
        Long2IntMap table = spineByMatch[rack];
        table.clear();
        for (Rule rule : rules.getRulesList()) {
            if (table.size() < cluster.ruleCapacity()) {
                table.put(match(rule.getDestinationRack(), rule.getLabel()), rule.getSpine());
            } else {
                overflows++;
            }
        }
        noteSize(table.size());
    }

    void noteSize(int rules) {
        peak = Math.max(peak, rules);
    }

    int spineFor(int rack, int destinationRack, int label) {
        return spineByMatch[rack].getOrDefault(match(destinationRack, label), BlockFetch.NO_SPINE);
    }

    int size(int rack) {
        return spineByMatch[rack].size();
    }

    int peak() {
        return peak;
    }

    long overflows() {
        return overflows;
    }

    private static long match(int destinationRack, int label) {
        return (long) label << Integer.SIZE | destinationRack;
    }
}
