package io.foreflow.common.model;

import java.util.List;
import java.util.Optional;

/**
 * How a spine and a link class are written in the DSCP field of an IP packet. Agents and the switches' rules both work
 * it out from the topology.
 */
public record CodePoints(int spines, int classes) {
    public static final int UNMARKED = 0;

    /**
     * Linux, on hosts and routers alike, takes a packet's priority from a DSCP's last three bits. Its default queues starve 2
     * and 3, and let 4 and 5 starve all else, so none of these ends so. Values with no standard meaning come first. The
     * highest come last, since switches often give those to voice and routing protocols. See journal/neutral-marks.md.
     */
    private static final List<Integer> VALUES =
            List.of(1, 7, 9, 15, 17, 23, 25, 31, 33, 39, 6, 14, 22, 30, 38, 41, 47, 49, 55, 57);

    public static final int COUNT = VALUES.size();

    /** Only further spines are worth the values beyond these. */
    private static final int COUNT_FOR_CLASSES = 16;

    private static final int CLASSES_MAX = 5;

    /** Empty unless the topology says that the switches act on marks. */
    public static Optional<CodePoints> of(Topology topology) {
        int spines = topology.spines();
        return switch (topology.marks()) {
            case NONE -> Optional.empty();
            case PATHS -> Optional.of(new CodePoints(spines, 1));
            case PATHS_AND_CLASSES ->
                Optional.of(new CodePoints(spines, Math.max(1, Math.min(CLASSES_MAX, COUNT_FOR_CLASSES / spines))));
        };
    }

    /** Class 0 is the most urgent, and shares its queue with unmarked traffic. */
    public int of(int spine, int linkClass) {
        return VALUES.get(linkClass * spines + spine);
    }

    /** Undoes {@link #of} as far as {@code linkClass * spines + spine}. It is negative for a value that is no mark. */
    public static int pairOf(int dscp) {
        return VALUES.indexOf(dscp);
    }

    /** Spreads {@link Steering#priority} over the classes that there are. Only the most urgent gets the first. */
    public int classOf(int priority) {
        int lowest = Steering.CLASSES - 1;
        return (priority * (classes - 1) + lowest - 1) / lowest;
    }
}
