package io.foreflow.agent.measure;

import io.foreflow.wire.ShuffleReport;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.concurrent.TimeUnit;

/** What this host has measured of one shuffle. */
final class ShuffleAccount {

    final String name;
    final Totals totals = new Totals();
    /** Reducers with a fetch open, by {@link Wait}. */
    final int[] waiting = new int[Wait.values().length];

    long writtenBytes;
    long loadedBytes;
    int outputs;
    boolean passedThrough;
    /** Whether the leader has yet to hear the latest. */
    boolean unreported;

    private final Int2LongOpenHashMap waitNanosByDisk = new Int2LongOpenHashMap(2);
    private final long firstSeenNanos;
    private int reducersStarted;
    private long firstReducerNanos;
    private boolean fetched;
    private long firstFetchNanos;
    private long lastFetchNanos;

    ShuffleAccount(String name, long nowNanos) {
        this.name = name;
        this.firstSeenNanos = nowNanos;
    }

    void reducerStarted(long nowNanos) {
        if (reducersStarted++ == 0) {
            firstReducerNanos = nowNanos;
        }
    }

    void waited(Wait wait, int disk, long nanos, long nowNanos) {
        totals.waitNanos[wait.ordinal()] += nanos;
        if (wait != Wait.SENDING) {
            waitNanosByDisk.addTo(disk, nanos);
        }
        if (!fetched) {
            fetched = true;
            firstFetchNanos = nowNanos - nanos;
        }
        lastFetchNanos = nowNanos;
    }

    ShuffleReport report(long nowNanos) {
        ShuffleReport.Builder report = ShuffleReport.newBuilder()
                .setName(name)
                .setWrittenBytes(writtenBytes)
                .setLoadedBytes(loadedBytes)
                .setOutputs(outputs)
                .setReducersStarted(reducersStarted)
                .setPassedThrough(passedThrough)
                .setTraffic(totals.traffic())
                .setReadAheadBytes(totals.readAheadBytes)
                .setWaits(totals.waits())
                .setHeld(waiting[Wait.HELD.ordinal()])
                .setReading(waiting[Wait.READING.ordinal()])
                .setSending(waiting[Wait.SENDING.ordinal()])
                .setFirstSeenAgeMillis(ageMillis(firstSeenNanos, nowNanos));
        waitNanosByDisk.int2LongEntrySet().fastForEach(disk -> {
            if (disk.getLongValue() / 1000 > report.getSlowestDiskMicros()) {
                report.setSlowestDisk(disk.getIntKey()).setSlowestDiskMicros(disk.getLongValue() / 1000);
            }
        });
        if (reducersStarted > 0) {
            report.setFirstReducerAgeMillis(ageMillis(firstReducerNanos, nowNanos));
        }
        if (fetched) {
            report.setFirstFetchAgeMillis(ageMillis(firstFetchNanos, nowNanos))
                    .setLastFetchAgeMillis(ageMillis(lastFetchNanos, nowNanos));
        }
        return report.build();
    }

    private static long ageMillis(long thenNanos, long nowNanos) {
        return Math.max(0, TimeUnit.NANOSECONDS.toMillis(nowNanos - thenNanos));
    }
}
