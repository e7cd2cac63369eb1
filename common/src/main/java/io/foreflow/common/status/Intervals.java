package io.foreflow.common.status;

import io.foreflow.wire.ShuffleReport;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/** The times during which something went on, in milliseconds. One thread at a time may use it. */
public final class Intervals {
    private final int countMax;

    /** Each interval's start and end, ascending. */
    private final LongArrayList bounds = new LongArrayList(0);

    private final boolean keepsSum;

    /** Beyond so many intervals, the shortest pause between two is forgotten. */
    public Intervals(int countMax) {
        this(countMax, false);
    }

    private Intervals(int countMax, boolean keepsSum) {
        this.countMax = countMax;
        this.keepsSum = keepsSum;
    }

    /** Beyond so many intervals, one of the older half is moved up to its neighbour. */
    public static Intervals keepingSum(int countMax) {
        return new Intervals(countMax, true);
    }

    /** It is quickest in the order of time. */
    public void add(long fromMillis, long untilMillis) {
        int end = bounds.size();
        while (end > 0 && bounds.getLong(end - 2) > untilMillis) {
            end -= 2;
        }
        int first = end;
        while (first > 0 && fromMillis <= bounds.getLong(first - 1)) {
            first -= 2;
        }
        if (first < end) {
            bounds.set(first, Math.min(fromMillis, bounds.getLong(first)));
            bounds.set(end - 1, Math.max(untilMillis, bounds.getLong(end - 1)));
            bounds.removeElements(first + 1, end - 1);
            return;
        }
        bounds.add(first, fromMillis);
        bounds.add(first + 1, untilMillis);
        if (bounds.size() / 2 > countMax) {
            forgetShortestPause();
        }
    }

    /** Takes what {@link #bounds} gives. */
    public void addAll(List<Long> more) {
        for (int at = 1; at < more.size(); at += 2) {
            add(more.get(at - 1), more.get(at));
        }
    }

    /** Takes what {@link #ages} gives, by any clock. */
    public void addAges(List<Long> ages, long nowMillis) {
        addAll(ages.stream().map(age -> nowMillis - age).toList());
    }

    /** A report with no pauses, as in the accounts that 0.3.0 saved, is taken to have had none. */
    public void addFetches(ShuffleReport report, long nowMillis) {
        if (report.getFetchingAgeMillisCount() > 0) {
            addAges(report.getFetchingAgeMillisList(), nowMillis);
        } else if (report.hasFirstFetchAgeMillis()) {
            add(nowMillis - report.getFirstFetchAgeMillis(), nowMillis - report.getLastFetchAgeMillis());
        }
    }

    /** Each interval's start and end, ascending. */
    public List<Long> bounds() {
        return List.copyOf(bounds);
    }

    /** How long ago each interval began and ended. */
    public List<Long> ages(long nowMillis) {
        return bounds.longStream()
                .mapToObj(millis -> Math.max(0, nowMillis - millis))
                .toList();
    }

    public double seconds() {
        return secondsWithin(Long.MIN_VALUE, Long.MAX_VALUE);
    }

    public double secondsWithin(long fromMillis, long untilMillis) {
        long millis = 0;
        for (int at = 0; at < bounds.size(); at += 2) {
            millis += Math.max(
                    0, Math.min(untilMillis, bounds.getLong(at + 1)) - Math.max(fromMillis, bounds.getLong(at)));
        }
        return millis / 1e3;
    }

    private void forgetShortestPause() {
        int shortest = 1;
        for (int at = 3; at + 1 < (keepsSum ? bounds.size() / 2 : bounds.size()); at += 2) {
            if (pauseMillis(at) < pauseMillis(shortest)) {
                shortest = at;
            }
        }
        if (keepsSum) {
            bounds.set(shortest + 2, bounds.getLong(shortest + 2) - pauseMillis(shortest));
        }
        bounds.removeElements(shortest, shortest + 2);
    }

    private long pauseMillis(int after) {
        return bounds.getLong(after + 1) - bounds.getLong(after);
    }
}
