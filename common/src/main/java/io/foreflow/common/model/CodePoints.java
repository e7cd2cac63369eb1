package io.foreflow.common.model;

import java.util.Optional;

/**
 * How a spine and a link class are written in the DSCP field of an IP packet. Agents and the switches' rules both work
 * it out from the topology. Only odd values up to 39 are used: the standard per-hop behaviours are even, and switches
 * often give higher ones to voice and routing protocols.
 */
public record CodePoints(int spines, int classes) {
    public static final int UNMARKED = 0;
    public static final int COUNT = 20;

    private static final int CLASSES_MAX = 5;

    /** Empty unless the topology says that the switches act on marks. */
    public static Optional<CodePoints> of(Topology topology) {
        int spines = topology.spines();
        return switch (topology.marks()) {
            case NONE -> Optional.empty();
            case PATHS -> Optional.of(new CodePoints(spines, 1));
            case PATHS_AND_CLASSES -> Optional.of(new CodePoints(spines, Math.min(CLASSES_MAX, COUNT / spines)));
        };
    }

    /** Class 0 is the most urgent, and shares its queue with unmarked traffic. */
    public int of(int spine, int linkClass) {
        return 2 * (linkClass * spines + spine) + 1;
    }

    /** Spreads {@link Steering#priority} over the classes that there are. Only the most urgent gets the first. */
    public int classOf(int priority) {
        int lowest = Steering.CLASSES - 1;
        return (priority * (classes - 1) + lowest - 1) / lowest;
    }
}
