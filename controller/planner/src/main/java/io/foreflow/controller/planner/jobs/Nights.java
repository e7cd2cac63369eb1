package io.foreflow.controller.planner.jobs;

import io.foreflow.common.settings.Setting;
import io.foreflow.wire.JobRun;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Cuts time into nights, the periods in which a batch of jobs recurs. They are numbered from 1970. */
public record Nights(
        @Setting(value = "When one night ends and the next begins. Choose the quietest time.", byDefault = "'12:00'")
        TimeOfDay start,

        @Setting(value = "The zone of every time of day, such as Europe/Paris.", byDefault = "UTC")
        String timeZone,

        @Setting(value = "How often the jobs recur.", byDefault = "24h")
        Duration period) {

    /** Nights of a day, from midnight in UTC. */
    public static final Nights DAYS = new Nights(new TimeOfDay(LocalTime.MIDNIGHT), "UTC", Duration.ofDays(1));

    private static final long HOUR_MILLIS = 3_600_000;

    /** Learning asks for the zone several times for each run, and parsing its name is slow. */
    private static final Map<String, ZoneId> ZONES = new ConcurrentHashMap<>();

    public Nights {
        if (period.toSeconds() < 1) {
            throw new IllegalArgumentException("period must be 1s at least");
        }
        try {
            ZoneId.of(timeZone);
        } catch (DateTimeException e) {
            throw new IllegalArgumentException("time_zone: '" + timeZone + "' is not a zone such as Europe/Paris", e);
        }
    }

    /** Nights of another period, one of which begins at that moment. */
    Nights every(Duration other, long millis) {
        Nights unshifted = new Nights(new TimeOfDay(LocalTime.MIDNIGHT), timeZone, other);
        long seconds = Math.round(unshifted.secondsInto(millis));
        return new Nights(new TimeOfDay(LocalTime.MIDNIGHT.plusSeconds(seconds)), timeZone, other);
    }

    /** It never falls. A night that begins in an hour that the clocks repeat begins the first time. */
    public long numberAt(long millis) {
        long night = Math.floorDiv(localMillis(millis), period.toMillis());
        return millisAt(night + 1, 0) <= millis ? night + 1 : night;
    }

    /** A night's first moment. If the clocks skip its start, that is when they do. */
    long firstMillisOf(long night) {
        long fromMillis = millisAt(night, 0) - 2 * HOUR_MILLIS;
        return fromMillis + Search.countWhile((int) (2 * HOUR_MILLIS), millis -> numberAt(fromMillis + millis) < night);
    }

    /** How many of the runs, which are in the order of their starts, began before this night. */
    int countBefore(long night, List<JobRun> runs) {
        return Search.countWhile(runs.size(), place -> numberAt(runs.get(place).getStartMillis()) < night);
    }

    /** By night. The runs are in the order of their starts. */
    NavigableMap<Long, List<JobRun>> split(List<JobRun> runs) {
        NavigableMap<Long, List<JobRun>> byNight = new TreeMap<>();
        for (int from = 0; from < runs.size(); ) {
            long night = numberAt(runs.get(from).getStartMillis());
            int count = countBefore(night + 1, runs.subList(from, runs.size()));
            byNight.put(night, runs.subList(from, from + count));
            from += count;
        }
        return byNight;
    }

    /** How far into its night a moment is, by the clock on the wall, as a scheduler of jobs counts. */
    double secondsInto(long millis) {
        return Math.max(0, localMillis(millis) - numberAt(millis) * period.toMillis()) / 1e3;
    }

    /** The moment at which the clock is so far into a night. A time that is skipped comes that much later, and a repeated one first. */
    long millisAt(long night, double secondsInto) {
        long localMillis = night * period.toMillis()
                + Math.round(1e3 * (secondsInto + start.time().toSecondOfDay()));
        ZoneRules rules = clock().getRules();
        if (rules.isFixedOffset()) {
            return localMillis - 1000L * rules.getOffset(Instant.EPOCH).getTotalSeconds();
        }
        return Instant.ofEpochMilli(localMillis)
                .atZone(ZoneOffset.UTC)
                .toLocalDateTime()
                .atZone(clock())
                .toInstant()
                .toEpochMilli();
    }

    /** The first time after a moment that the clock shows this time of day. */
    long firstMillisAfter(long millis, LocalTime time) {
        ZoneId zone = ZoneId.of(timeZone);
        LocalDate day = LocalDate.ofInstant(Instant.ofEpochMilli(millis), zone);
        long sameDayMillis = day.atTime(time).atZone(zone).toInstant().toEpochMilli();
        return sameDayMillis > millis
                ? sameDayMillis
                : day.plusDays(1).atTime(time).atZone(zone).toInstant().toEpochMilli();
    }

    /** The first time that the clock shows the deadline after the start of that moment's night, or 0 if there is none. */
    long deadlineMillis(long millis, Optional<TimeOfDay> deadline) {
        return deadline.map(due -> firstMillisAfter(firstMillisOf(numberAt(millis)), due.time()))
                .orElse(0L);
    }

    /** Batches that come every hour or more often go on through a change of the clocks as if there were none. */
    private ZoneId clock() {
        ZoneId zone = ZONES.computeIfAbsent(timeZone, ZoneId::of);
        return HOUR_MILLIS % period.toMillis() == 0 ? zone.getRules().getStandardOffset(Instant.MAX) : zone;
    }

    private long localMillis(long millis) {
        long offsetSeconds =
                clock().getRules().getOffset(Instant.ofEpochMilli(millis)).getTotalSeconds();
        return millis + 1000 * (offsetSeconds - start.time().toSecondOfDay());
    }
}
