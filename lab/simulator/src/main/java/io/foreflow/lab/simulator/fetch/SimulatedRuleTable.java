package io.foreflow.lab.simulator.fetch;

import io.foreflow.wire.Rule;
import io.foreflow.wire.Rules;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** One leaf's path rules. It refuses what does not fit. */
final class SimulatedRuleTable {
    private final int capacity;
    private final Long2IntMap spineByMatch = new Long2IntOpenHashMap();
    int peak;
    long overflows;

    SimulatedRuleTable(int capacity) {
        this.capacity = capacity;
    }

    void install(Rules rules) {
        spineByMatch.clear();
        for (Rule rule : rules.getRulesList()) {
            if (spineByMatch.size() < capacity) {
                spineByMatch.put(match(rule.getDestinationRack(), rule.getLabel()), rule.getSpine());
            } else {
                overflows++;
            }
        }
        peak = Math.max(peak, size());
    }

    int spineFor(int destinationRack, int label) {
        return spineByMatch.getOrDefault(match(destinationRack, label), BlockFetch.NO_SPINE);
    }

    int size() {
        return spineByMatch.size();
    }

    private static long match(int destinationRack, int label) {
        return (long) label << Integer.SIZE | destinationRack;
    }
}
