package io.foreflow.agent.frameworks.files;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.function.Consumer;

/**
 * A number of things that applications share. One may hold three times what is still free, so it takes at most three
 * quarters, and there is room left for the next. Ten large ones would still leave nothing, so small ones may overdraw it. Safe from any thread.
 */
public final class Shares {
    private static final int HELD_PER_FREE = 3;

    /** An application is small until it holds this part. */
    private static final int SMALL_DIVISOR = 256;

    private static final int OVERDRAFT_DIVISOR = 8;

    private final Object2LongOpenHashMap<String> held = new Object2LongOpenHashMap<>();
    private final Consumer<String> onShortage;
    private final long count;
    private long free;

    public Shares(long count, Consumer<String> onShortage) {
        this.count = count;
        this.free = count;
        this.onShortage = onShortage;
    }

    /** The application has had to do without. */
    void ranShort(String application) {
        onShortage.accept(application);
    }

    synchronized long heldBy(String application) {
        return held.getLong(application);
    }

    /** How many more it may take. */
    public synchronized long leftFor(String application) {
        long own = heldBy(application);
        return Math.max(
                (HELD_PER_FREE * free - own) / (HELD_PER_FREE + 1),
                Math.min(count / SMALL_DIVISOR - own, free + count / OVERDRAFT_DIVISOR));
    }

    boolean tryTake(String application) {
        return tryTake(application, 1);
    }

    synchronized boolean tryTake(String application, int count) {
        boolean fits = leftFor(application) >= count;
        give(application, fits ? -count : 0);
        return fits;
    }

    public synchronized void give(String application, long count) {
        free += count;
        if (held.addTo(application, -count) == count) {
            held.removeLong(application);
        }
    }

    synchronized long free() {
        return free;
    }
}
