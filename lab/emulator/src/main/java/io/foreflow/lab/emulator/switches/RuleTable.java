package io.foreflow.lab.emulator.switches;

import io.foreflow.wire.Rule;
import io.foreflow.wire.Rules;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;

/** A leaf's path rules, of which it holds only so many. */
public final class RuleTable {
    public static final int MISS = -1;

    private final int capacity;
    private final int spines;
    private final Long2IntMap spineByRackAndLabel = new Long2IntOpenHashMap();
    private final Long2IntMap spineByFlow = new Long2IntOpenHashMap();
    private int peak;
    private long refused;

    public RuleTable(int capacity, int spines) {
        this.capacity = capacity;
        this.spines = spines;
        spineByRackAndLabel.defaultReturnValue(MISS);
        spineByFlow.defaultReturnValue(MISS);
    }

    /** Replaces the table. It takes rules in order, and refuses those past its capacity or for a spine it lacks. */
    public void install(Rules rules) {
        spineByRackAndLabel.clear();
        for (Rule rule : rules.getRulesList()) {
            add(spineByRackAndLabel, key(rule.getDestinationRack(), rule.getLabel()), rule.getSpine());
        }
    }

    /** Replaces the exact rules, which take room in the same table. */
    void pin(List<FlowPort.Pin> pins) {
        spineByFlow.clear();
        pins.forEach(pin -> add(spineByFlow, pin.key(), pin.spine()));
    }

    /** Returns the spine of a flow's exact rule, or {@link #MISS}. */
    int lookUpFlow(long flowKey) {
        return spineByFlow.get(flowKey);
    }

    boolean hasLabelRules() {
        return !spineByRackAndLabel.isEmpty();
    }

    /** Returns a spine, or {@link #MISS}. */
    public int lookUp(int destinationRack, int label) {
        return spineByRackAndLabel.get(key(destinationRack, label));
    }

    public int size() {
        return spineByRackAndLabel.size() + spineByFlow.size();
    }

    public int peak() {
        return peak;
    }

    public long refused() {
        return refused;
    }

    private void add(Long2IntMap rules, long key, int spine) {
        if (size() < capacity && spine >= 0 && spine < spines) {
            rules.put(key, spine);
            peak = Math.max(peak, size());
        } else {
            refused++;
        }
    }

    private static long key(int destinationRack, int label) {
        return (long) destinationRack << 32 | Integer.toUnsignedLong(label);
    }
}
