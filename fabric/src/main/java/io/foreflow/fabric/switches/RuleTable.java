package io.foreflow.fabric.switches;

import io.foreflow.wire.Rule;
import io.foreflow.wire.Rules;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** A leaf's path rules, of which it holds only so many. */
public final class RuleTable {
    public static final int MISS = -1;

    private final int capacity;
    private final int spines;
    private final Long2IntMap spineByRackAndLabel = new Long2IntOpenHashMap();
    private int peak;
    private long refused;

    public RuleTable(int capacity, int spines) {
        this.capacity = capacity;
        this.spines = spines;
        spineByRackAndLabel.defaultReturnValue(MISS);
    }

    /** Replaces the table. It takes rules in order, and refuses those past its capacity or for a spine it lacks. */
    public void install(Rules rules) {
        spineByRackAndLabel.clear();
        for (Rule rule : rules.getRulesList()) {
            if (size() < capacity && Integer.compareUnsigned(rule.getSpine(), spines) < 0) {
                spineByRackAndLabel.put(key(rule.getDestinationRack(), rule.getLabel()), rule.getSpine());
            } else {
                refused++;
            }
        }
        peak = Math.max(peak, size());
    }

    /** Returns a spine, or {@link #MISS}. */
    public int lookUp(int destinationRack, int label) {
        return spineByRackAndLabel.get(key(destinationRack, label));
    }

    public int size() {
        return spineByRackAndLabel.size();
    }

    public int peak() {
        return peak;
    }

    public long refused() {
        return refused;
    }

    private static long key(int destinationRack, int label) {
        return (long) destinationRack << 32 | Integer.toUnsignedLong(label);
    }
}
