package io.foreflow.lab.protocolsim;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** The simulation's only clock and only source of chance. Everything that happens is a step on it. */
final class Timeline {
    static final long MS = 1_000_000;
    static final long SECOND = 1000 * MS;

    private record Step(long atNanos, long order, Runnable action) implements Comparable<Step> {
        @Override
        public int compareTo(Step other) {
            return atNanos != other.atNanos ? Long.compare(atNanos, other.atNanos) : Long.compare(order, other.order);
        }
    }

    final Random random;

    private final Queue<Step> steps = new PriorityQueue<>();
    private long nowNanos;
    private long scheduled;

    Timeline(long seed) {
        // Neighbouring seeds would otherwise start with nearly the same draws.
        random = new Random(new SplittableRandom(seed).nextLong());
    }

    long now() {
        return nowNanos;
    }

    long stepCount() {
        return scheduled - steps.size();
    }

    boolean chance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    /** Spread evenly over orders of magnitude, so that short spans come up as often as long ones. */
    long between(long leastNanos, long mostNanos) {
        return (long) (leastNanos * StrictMath.pow((double) mostNanos / leastNanos, random.nextDouble()));
    }

    void after(long delayNanos, Runnable action) {
        steps.add(new Step(nowNanos + Math.max(0, delayNanos), scheduled++, action));
    }

    void runFor(long spanNanos) {
        long endNanos = nowNanos + spanNanos;
        while (!steps.isEmpty() && steps.element().atNanos() <= endNanos) {
            Step step = steps.remove();
            nowNanos = step.atNanos();
            step.action().run();
        }
        nowNanos = endNanos;
    }

    /** Throws unless the goal is reached in time, and returns how long it took. */
    long demand(String goal, long limitNanos, BooleanSupplier reached) {
        long startNanos = nowNanos;
        while (!reached.getAsBoolean()) {
            if (nowNanos - startNanos >= limitNanos) {
                throw new Violation(Violation.Promise.PROGRESS, "not within " + limitNanos / MS + " ms: " + goal);
            }
            runFor(5 * MS);
        }
        return nowNanos - startNanos;
    }
}
