package io.foreflow.lab.simulator.flow;

import java.util.Arrays;

/**
 * Shares one resource by strict priority between classes and max-min fairly within each. The outcome is two numbers:
 * classes more urgent than {@link #marginalClass} get all that they ask, that class gets up to {@link #level} for each
 * flow, and the rest get nothing. One instance is scratch space for a whole zone.
 */
final class WaterLine {
    /** The marginal class of a resource that has enough for everyone. */
    static final int NONE = Integer.MAX_VALUE;

    int marginalClass;
    double level;
    /** What is left over, if there is no marginal class. */
    double slack;

    private double[] demands = new double[64];
    private int[] classes = new int[64];
    private double[] demandByClass = new double[8];
    private int count;
    private int firstClass;
    private int lastClass;
    private double total;

    static double offer(int priority, int marginalClass, double level, double capacity) {
        return priority < marginalClass ? capacity : priority == marginalClass ? level : 0;
    }

    void clear() {
        count = 0;
        total = 0;
        firstClass = Integer.MAX_VALUE;
        lastClass = 0;
    }

    void add(int priority, double demand) {
        if (count == demands.length) {
            demands = Arrays.copyOf(demands, 2 * count);
            classes = Arrays.copyOf(classes, 2 * count);
        }
        demands[count] = demand;
        classes[count++] = priority;
        total += demand;
        firstClass = Math.min(firstClass, priority);
        lastClass = Math.max(lastClass, priority);
    }

    /** Consumes what was added. */
    void fill(double capacity) {
        if (total <= capacity) {
            marginalClass = NONE;
            level = capacity;
            slack = capacity - total;
            return;
        }
        slack = 0;
        marginalClass = firstClass;
        level = fairShare(firstClass == lastClass ? capacity : serveUrgentClasses(capacity));
    }

    /** Finds the marginal class and keeps only its demands. Returns the capacity left for it. */
    private double serveUrgentClasses(double capacity) {
        if (lastClass >= demandByClass.length) {
            demandByClass = new double[2 * lastClass];
        }
        Arrays.fill(demandByClass, firstClass, lastClass + 1, 0);
        for (int i = 0; i < count; i++) {
            demandByClass[classes[i]] += demands[i];
        }
        double left = capacity;
        while (marginalClass < lastClass && demandByClass[marginalClass] <= left) {
            left -= demandByClass[marginalClass++];
        }
        int kept = 0;
        for (int i = 0; i < count; i++) {
            if (classes[i] == marginalClass) {
                demands[kept++] = demands[i];
            }
        }
        count = kept;
        return left;
    }

    private double fairShare(double capacity) {
        double left = capacity;
        while (true) {
            double share = left / count;
            int unsatisfied = 0;
            for (int i = 0; i < count; i++) {
                if (demands[i] < share) {
                    left -= demands[i];
                } else {
                    demands[unsatisfied++] = demands[i];
                }
            }
            if (unsatisfied == count || unsatisfied == 0) {
                return Math.max(0, share);
            }
            count = unsatisfied;
        }
    }
}
