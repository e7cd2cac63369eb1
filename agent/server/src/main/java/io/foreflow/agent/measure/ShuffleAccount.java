package io.foreflow.agent.measure;

import io.foreflow.common.status.Intervals;
import io.foreflow.wire.ShuffleReport;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.concurrent.TimeUnit;

/** What this host has measured of one shuffle. */
final class ShuffleAccount {
    private static final int INTERVALS_MAX = 64;
    /** The leader merges those of every host. */
    private static final int NEW_INTERVALS_MAX = 8;

    final String name;
    final int life;
    final Totals totals = new Totals();
    final SlowReceivers receivers = new SlowReceivers();
    /** Reducers with a fetch open, by {@link Wait}. */
    final int[] waiting = new int[Wait.values().length];

    /** The totals as {@link Observation} last saw them. */
    Usage.Fetches observed = Usage.Fetches.NONE;

    /** The most that it has held, so that an output which is found or written again counts once. */
    long writtenBytes;

    long heldBytes;
    long loadedBytes;
    int outputs;
    long lastRemovalNanos;
    boolean passedThrough;
    /** Whether the leader has yet to hear the latest. */
    boolean unreported;

    private final Int2LongOpenHashMap waitNanosByDisk = new Int2LongOpenHashMap(2);
    private final Intervals fetching = Intervals.keepingSum(INTERVALS_MAX);
    final long firstSeenNanos;
    private int reducersStarted;
    private long firstReducerNanos;
    private boolean fetched;
    private long firstFetchNanos;
    private long lastFetchNanos;

    /** Since the last report. */
    private Intervals untold = Intervals.keepingSum(INTERVALS_MAX);

    private boolean tellsAll = true;

    ShuffleAccount(String name, int life, long nowNanos) {
        this.name = name;
        this.life = life;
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
        long fromMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - nanos);
        long nowMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos);
        fetching.add(fromMillis, nowMillis);
        untold.add(fromMillis, nowMillis);
    }

    ShuffleReport takeNews(long nowNanos) {
        ShuffleReport news = report(tellsAll ? fetching : packUntold(), nowNanos);
        unreported = false;
        tellsAll = false;
        untold = Intervals.keepingSum(INTERVALS_MAX);
        if (fetched) {
            // A report with no interval at all is taken to mean that there was no pause.
            long lastMillis = TimeUnit.NANOSECONDS.toMillis(lastFetchNanos);
            untold.add(lastMillis, lastMillis);
        }
        return news;
    }

    private Intervals packUntold() {
        Intervals few = Intervals.keepingSum(NEW_INTERVALS_MAX);
        few.addAll(untold.bounds());
        return few;
    }

    void reportAllAgain() {
        unreported = true;
        tellsAll = true;
    }

    ShuffleReport report(long nowNanos) {
        return report(fetching, nowNanos);
    }

    private ShuffleReport report(Intervals intervals, long nowNanos) {
        long nowMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos);
        ShuffleReport.Builder report = ShuffleReport.newBuilder()
                .setName(name)
                .setLife(life)
                .setWrittenBytes(writtenBytes)
                .setLoadedBytes(loadedBytes)
                .addAllFetchingAgeMillis(intervals.ages(nowMillis))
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
        receivers.tell(report);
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
