package io.foreflow.agent.measure;

import io.micrometer.core.instrument.Timer;
import java.util.concurrent.TimeUnit;

/** One fetch, from its arrival to its end. */
public final class FetchTiming {
    final int disk;
    final long arrivedNanos;
    boolean sent;
    boolean ended;

    private final WaitingReducer reducer;
    private final boolean managed;

    FetchTiming(WaitingReducer reducer, int disk, boolean managed, long arrivedNanos) {
        this.reducer = reducer;
        this.disk = disk;
        this.managed = managed;
        this.arrivedNanos = arrivedNanos;
    }

    /** Its request has gone to the shuffle service. */
    public void sent(long nowNanos) {
        if (!sent && !ended) {
            sent = true;
            FetchMeter host = reducer.connection.host;
            record(host.histograms.hold(), nowNanos - arrivedNanos);
            host.held(nowNanos - arrivedNanos);
            reducer.sent(nowNanos);
        }
    }

    /** Another fetch has ended, which arrived and was sent together with this one, and has no timing of its own. */
    public void companionEnded(long bytes, long nowNanos) {
        record(reducer.connection.host.histograms.hold(), 0);
        count(bytes, false, nowNanos);
    }

    /** Call it once, whether the fetch was answered or given up. */
    public void ended(long bytes, boolean readAhead, long nowNanos) {
        ended = true;
        count(bytes, readAhead, nowNanos);
        reducer.remove(this, nowNanos);
    }

    private void count(long bytes, boolean readAhead, long nowNanos) {
        FetchMeter host = reducer.connection.host;
        record(host.histograms.fetch(), nowNanos - arrivedNanos);
        if (!reducer.connection.isTimed) {
            host.totals.untimedBytes += bytes;
            reducer.account.totals.untimedBytes += bytes;
        }
        host.totals.fetched(bytes, managed, readAhead);
        reducer.account.totals.fetched(bytes, managed, readAhead);
    }

    private void record(Timer histogram, long nanos) {
        if (reducer.connection.isTimed) {
            histogram.record(nanos, TimeUnit.NANOSECONDS);
        }
    }
}
