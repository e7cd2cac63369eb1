package io.foreflow.controller.watch;

import io.foreflow.common.status.Intervals;
import io.foreflow.common.status.Traffic;
import io.foreflow.common.status.Waits;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * One shuffle's measurements, added up over its hosts. Times are milliseconds since 1970, by the leader's clock.
 *
 * @param writtenBytes its map outputs, deleted ones included
 * @param outputs the map outputs that still exist
 * @param reducersStarted by the framework's logs
 * @param passedThrough whether an agent was in pass-through mode while it ran
 * @param readAheadBytes of fetches that were served from what had been read ahead
 * @param loadedBytes what agents had the disks read ahead, whether or not they saw it fetched
 * @param firstReducerMillis when its first reducer started, or 0
 * @param firstFetchMillis 0, like {@code lastFetchMillis}, before the first fetch
 * @param fetchingMillis the start and end of each interval in which a fetch was open
 * @param slowestDisks of each host the disk that reducers waited for the longest, and of those the worst few
 * @param slowestSenders the hosts at which reducers spent the longest waiting for the network or themselves
 * @param slowestReceivers the hosts of those reducers. Each sender tells only of its worst, so the times may be short
 * @param open reducers with a fetch open now
 */
public record Measured(
        long writtenBytes,
        long outputs,
        long reducersStarted,
        boolean passedThrough,
        Traffic traffic,
        long readAheadBytes,
        long loadedBytes,
        Waits waits,
        long firstSeenMillis,
        long firstReducerMillis,
        long firstFetchMillis,
        long lastFetchMillis,
        List<Long> fetchingMillis,
        List<Place> slowestDisks,
        List<Place> slowestSenders,
        List<Place> slowestReceivers,
        Open open) {

    /** For how long reducers waited at a host, or at one of its disks. */
    public record Place(int host, String name, double seconds) {}

    /** Counts by what they wait for. The busiest host is the one with the most of them, or empty. */
    public record Open(int held, int reading, int sending, String busiestHost) {
        static final Open NONE = new Open(0, 0, 0, "");

        int total() {
            return held + reading + sending;
        }
    }

    /** For how long a fetch of any of these was open. */
    public static double fetchingSeconds(List<Measured> shuffles) {
        Intervals all = new Intervals(Integer.MAX_VALUE);
        shuffles.stream()
                .sorted(Comparator.comparingLong(Measured::firstFetchMillis))
                .forEach(shuffle -> all.addAll(shuffle.fetchingMillis));
        return all.seconds();
    }

    /** By a clock that is so far ahead. */
    Measured shifted(long aheadMillis) {
        LongUnaryOperator shift = millis -> millis == 0 ? 0 : millis + aheadMillis;
        return new Measured(
                writtenBytes,
                outputs,
                reducersStarted,
                passedThrough,
                traffic,
                readAheadBytes,
                loadedBytes,
                waits,
                shift.applyAsLong(firstSeenMillis),
                shift.applyAsLong(firstReducerMillis),
                shift.applyAsLong(firstFetchMillis),
                shift.applyAsLong(lastFetchMillis),
                fetchingMillis.stream().map(shift::applyAsLong).toList(),
                slowestDisks,
                slowestSenders,
                slowestReceivers,
                open);
    }

    long activeMillis() {
        return Math.max(Math.max(firstSeenMillis, firstReducerMillis), lastFetchMillis);
    }

    boolean overlaps(long fromMillis, long toMillis) {
        return firstFetchMillis != 0 && firstFetchMillis <= toMillis && fromMillis <= lastFetchMillis;
    }
}
