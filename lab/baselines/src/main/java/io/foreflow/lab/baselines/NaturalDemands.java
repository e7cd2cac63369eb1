package io.foreflow.lab.baselines;

import io.foreflow.lab.baselines.Hedera.Reading;
import java.util.Arrays;
import java.util.List;

/** Hedera's demand estimate: the max-min fair rates that flows would reach if only their hosts' NICs limited them. */
final class NaturalDemands {
    private NaturalDemands() {}

    /** Each flow's share of a NIC. */
    static double[] of(List<Reading> flows, int hosts) {
        // Port h is host h's way out, and port hosts + h its way in.
        double[] left = new double[2 * hosts];
        int[] open = new int[2 * hosts];
        int[] from = flows.stream().mapToInt(Reading::source).toArray();
        int[] to = flows.stream().mapToInt(flow -> hosts + flow.destination()).toArray();
        Arrays.fill(left, 1);
        for (int i = 0; i < from.length; i++) {
            open[from[i]]++;
            open[to[i]]++;
        }
        double[] demands = new double[from.length];
        double[] share = new double[2 * hosts];
        boolean[] outdone = new boolean[2 * hosts];
        for (int unsettled = from.length; unsettled > 0; ) {
            Arrays.setAll(share, port -> left[port] / open[port]);
            // A port is a true bottleneck if none of its open flows has a tighter one at its other end.
            Arrays.fill(outdone, false);
            for (int i = 0; i < from.length; i++) {
                if (demands[i] == 0) {
                    outdone[from[i]] |= share[to[i]] < share[from[i]];
                    outdone[to[i]] |= share[from[i]] < share[to[i]];
                }
            }
            for (int i = 0; i < from.length; i++) {
                if (demands[i] == 0 && !(outdone[from[i]] && outdone[to[i]])) {
                    demands[i] = Math.max(Double.MIN_NORMAL, Math.min(share[from[i]], share[to[i]]));
                    left[from[i]] -= demands[i];
                    left[to[i]] -= demands[i];
                    open[from[i]]--;
                    open[to[i]]--;
                    unsettled--;
                }
            }
        }
        return demands;
    }
}
