package io.foreflow.lab.harness.storm.load;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** When one agent or leaf lost its guidance during the present storm, and when it last had all of it back. */
final class Outages {
    private final LongArrayList lapsedNanos = new LongArrayList();
    private boolean ongoing;
    private @Nullable Long endedNanos;

    void lapsed(long nowNanos) {
        lapsedNanos.add(nowNanos);
        ongoing = true;
    }

    void recovered(long nowNanos) {
        if (ongoing) {
            ongoing = false;
            endedNanos = nowNanos;
        }
    }

    void stormPrepared() {
        lapsedNanos.clear();
        endedNanos = null;
    }

    boolean isOngoing() {
        return ongoing;
    }

    @Nullable
    Long firstLapseSince(long sinceNanos) {
        return lapsedNanos
                .longStream()
                .filter(nanos -> nanos - sinceNanos >= 0)
                .boxed()
                .findFirst()
                .orElse(null);
    }

    /** One that is still going on counts until now. */
    @Nullable
    Long endedNanos(long nowNanos) {
        return ongoing ? Long.valueOf(nowNanos) : endedNanos;
    }
}
