package io.foreflow.controller.lineage;

import io.foreflow.controller.planner.jobs.Declarations;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Says which events this replica takes to be past keeping. Its time of day may be wrong, and so may the newest events' dates. So
 * enough later days must have events, or its steady clock must have counted the time. Owned by one thread.
 */
final class EventAges {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    /** Those that are kept whole, today, and one that a wrong clock has dated. */
    private static final long DAYS_WITH_EVENTS = Declarations.KEPT.toDays() + 2;

    private final Declarations stored;
    private final LongSupplier wallMillis;
    private final LongSupplier steadyNanos;

    /** The date of an event that was the oldest, from which the steady clock counts on. */
    private long countedFromMillis = Long.MAX_VALUE;

    private long offsetMillis;

    EventAges(Declarations stored, LongSupplier wallMillis, LongSupplier steadyNanos) {
        this.stored = stored;
        this.wallMillis = wallMillis;
        this.steadyNanos = steadyNanos;
    }

    /** Stored events from before this time may go. Call it every few seconds, on a follower too. */
    long keepFromMillis() {
        OptionalLong oldest = stored.oldestEventMillis();
        if (oldest.isEmpty()) {
            return 0;
        }
        long pastMillis = Math.max(keptBackFrom(countOnFrom(oldest.getAsLong())), startOfLastDaysMillis());
        return Math.min(pastMillis, keptBackFrom(wallMillis.getAsLong()));
    }

    /** An event from before this time is refused. */
    long takeFromMillis() {
        long newestMillis = stored.newestEventMillisBefore(Long.MAX_VALUE).orElse(Long.MAX_VALUE);
        return Math.max(keepFromMillis(), keptBackFrom(Math.min(newestMillis, wallMillis.getAsLong())));
    }

    /** A time that has surely come, unless every stored event is dated ahead. */
    private long countOnFrom(long oldestMillis) {
        long steadyMillis = TimeUnit.NANOSECONDS.toMillis(steadyNanos.getAsLong());
        if (oldestMillis < countedFromMillis || oldestMillis > steadyMillis + offsetMillis) {
            countedFromMillis = oldestMillis;
            offsetMillis = oldestMillis - steadyMillis;
        }
        return steadyMillis + offsetMillis;
    }

    /** Zero if too few days have events. */
    private long startOfLastDaysMillis() {
        long startMillis = Long.MAX_VALUE;
        for (int day = 0; day < DAYS_WITH_EVENTS; day++) {
            startMillis = stored.newestEventMillisBefore(startMillis).orElse(0) / DAY_MILLIS * DAY_MILLIS;
        }
        return startMillis;
    }

    private static long keptBackFrom(long millis) {
        return millis - Declarations.KEPT.toMillis();
    }
}
