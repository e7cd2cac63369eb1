package io.foreflow.lab.report;

import java.util.Comparator;
import java.util.List;

/**
 * A {@link Strain} as the page draws it. Both arrays are in percent, by step.
 *
 * @param use of the capacity that it had
 * @param capacity of its nominal rate, and 0 only while it is down
 */
record HeatRow(String name, int[] use, int[] capacity) {
    static final int ROWS_MAX = 256;

    /** If there are too many, those that were down or busy for longest. A group's mean would hide one full disk. */
    static List<HeatRow> of(List<Strain> strains, Part.Kind kind) {
        return strains.stream()
                .filter(strain -> strain.part.kind() == kind)
                .sorted(Comparator.comparingDouble(
                        strain -> -strain.downShare - Math.max(strain.fullShare, strain.meanUse)))
                .limit(ROWS_MAX)
                .sorted(Comparator.comparing(strain -> strain.part, Part.BY_PLACE))
                .map(strain -> new HeatRow(
                        strain.name,
                        strain.steps().map(step -> percent(strain.use(step))).toArray(),
                        strain.steps()
                                .mapToDouble(strain::capacity)
                                .mapToInt(share -> share == 0 ? 0 : Math.max(1, percent(share)))
                                .toArray()))
                .toList();
    }

    private static int percent(double share) {
        return (int) Math.round(100 * share);
    }
}
