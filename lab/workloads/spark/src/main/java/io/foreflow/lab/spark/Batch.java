package io.foreflow.lab.spark;

import java.io.Serializable;
import java.util.Arrays;
import java.util.List;

/**
 * What the lab asks the driver to run.
 *
 * @param resultFile where to write the list of {@link JobResult}s
 * @param rehearsal whether this is the warm-up, in which jobs are small and have no mishaps
 */
record Batch(String resultFile, long seed, boolean rehearsal, List<Order> jobs) {
    /**
     * One job. Its name says which kind.
     *
     * @param after the places in the batch of jobs that must end first
     * @param mapHosts where each map's input lies
     * @param shares each reducer's share of the bytes
     */
    record Order(
            String name, long submitMillis, List<Integer> after, List<String> mapHosts, double[] shares, long bytes)
            implements Serializable {
        private static final int REHEARSAL_SHRINKS_BY = 16;
        private static final int REHEARSAL_REDUCERS_MAX = 8;

        Order rehearsed() {
            double[] equal = new double[Math.min(reducers(), REHEARSAL_REDUCERS_MAX)];
            Arrays.fill(equal, 1.0 / equal.length);
            return new Order(name, 0, List.of(), mapHosts, equal, bytes / REHEARSAL_SHRINKS_BY);
        }

        int maps() {
            return mapHosts.size();
        }

        int reducers() {
            return shares.length;
        }

        /** Whether one of the words of its name, as hyphens divide it, is this one. */
        boolean says(String word) {
            return List.of(name.split("-")).contains(word);
        }
    }
}
