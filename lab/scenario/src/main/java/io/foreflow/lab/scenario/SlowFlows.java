package io.foreflow.lab.scenario;

import it.unimi.dsi.fastutil.objects.Reference2ObjectLinkedOpenHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * What a host can do about a bad path with no controller, under {@code local-adaptive}: give a flow a new hash when the
 * network has held it far below the rate that the host's other flows get. One thread owns it.
 *
 * @param <F> a large fetch that crosses racks, known by its identity
 */
public final class SlowFlows<F> {
    /** How often {@link #look} should be called. */
    public static final long WINDOW_NANOS = 250_000_000;

    private static final double SLOW_SHARE = 0.5;
    private static final double SMOOTHING = 0.05;

    /** What a flow has sent since it was last looked at. */
    private static final class Window {
        long startNanos;
        long bytes;
    }

    private final Predicate<F> isHeldBack;
    private final Consumer<F> rehash;
    private final Map<F, Window> running = new Reference2ObjectLinkedOpenHashMap<>();
    private double usualBytesPerSecond;
    private long moves;

    public SlowFlows(Predicate<F> isHeldBack, Consumer<F> rehash) {
        this.isHeldBack = isHeldBack;
        this.rehash = rehash;
    }

    public void began(F flow, long nowNanos) {
        running.computeIfAbsent(flow, key -> new Window()).startNanos = nowNanos;
    }

    public void progressed(F flow, long bytes) {
        Window window = running.get(flow);
        if (window != null) {
            window.bytes += bytes;
        }
    }

    public void ended(F flow, boolean complete, long nowNanos) {
        Window window = running.remove(flow);
        if (window != null && complete) {
            measure(window, nowNanos);
        }
    }

    public boolean isEmpty() {
        return running.isEmpty();
    }

    public void look(long nowNanos) {
        running.forEach((flow, window) -> {
            if (isSlow(window, nowNanos) && isHeldBack.test(flow)) {
                moves++;
                rehash.accept(flow);
            }
        });
    }

    /** Another thread may read a slightly old value. */
    public long moves() {
        return moves;
    }

    private boolean isSlow(Window window, long nowNanos) {
        // With no bytes at all, its progress may only be late in coming.
        long neededNanos = window.bytes == 0 ? 4 * WINDOW_NANOS : WINDOW_NANOS;
        return nowNanos - window.startNanos >= neededNanos
                && measure(window, nowNanos) < SLOW_SHARE * usualBytesPerSecond;
    }

    private double measure(Window window, long endNanos) {
        long nanos = Math.max(1, endNanos - window.startNanos);
        double rate = (double) window.bytes * 1e9 / (double) nanos;
        usualBytesPerSecond += SMOOTHING * Math.min(1, (double) nanos / WINDOW_NANOS) * (rate - usualBytesPerSecond);
        window.startNanos = endNanos;
        window.bytes = 0;
        return rate;
    }
}
