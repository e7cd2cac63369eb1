package io.foreflow.lab.simulator.clock;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Delivers items in order after a fixed delay, in batches that fall on whole milliseconds. */
public final class DelayLine<T> {
    private static final long BATCH_NANOS = 1_000_000;

    private record Batch<T>(long dueNanos, List<T> items) {}

    private final ArrayDeque<Batch<T>> batches = new ArrayDeque<>();
    private final Clock clock;
    private final long delayNanos;
    private final Consumer<List<T>> receiver;

    public DelayLine(Clock clock, long delayNanos, Consumer<List<T>> receiver) {
        this.clock = clock;
        this.delayNanos = delayNanos;
        this.receiver = receiver;
    }

    public void send(T item) {
        long dueNanos = (clock.nowNanos() + delayNanos + BATCH_NANOS - 1) / BATCH_NANOS * BATCH_NANOS;
        if (batches.isEmpty() || batches.getLast().dueNanos() != dueNanos) {
            batches.add(new Batch<>(dueNanos, new ArrayList<>()));
            clock.after(
                    dueNanos - clock.nowNanos(),
                    () -> receiver.accept(batches.remove().items()));
        }
        batches.getLast().items().add(item);
    }
}
