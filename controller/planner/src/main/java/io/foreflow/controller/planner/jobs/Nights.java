package io.foreflow.controller.planner.jobs;

import io.foreflow.common.settings.Setting;
import io.foreflow.wire.JobRun;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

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

    public long numberAt(long millis) {
        return Math.floorDiv(localMillis(millis), period.toMillis());
    }

    /** How many of the runs, which are in the order of their starts, began before this night. */
    int countBefore(long night, List<JobRun> runs) {
        int count = runs.size();
        while (count > 0 && numberAt(runs.get(count - 1).getStartMillis()) >= night) {
            count--;
        }
        return count;
    }

    /** By night, each in the order given. */
    NavigableMap<Long, List<JobRun>> split(List<JobRun> runs) {
        return runs.stream()
                .collect(Collectors.groupingBy(
                        run -> numberAt(run.getStartMillis()), TreeMap::new, Collectors.toList()));
    }

    /** How far into its night a moment is, by the clock on the wall, as a scheduler of jobs counts. */
    double secondsInto(long millis) {
        return Math.floorMod(localMillis(millis), period.toMillis()) / 1e3;
    }

    double secondsInto(LocalTime time) {
        return Math.floorMod(time.toSecondOfDay() - start.time().toSecondOfDay(), (int)
                Duration.ofDays(1).toSeconds());
    }

    private long localMillis(long millis) {
        long offsetSeconds = ZoneId.of(timeZone)
                .getRules()
                .getOffset(Instant.ofEpochMilli(millis))
                .getTotalSeconds();
        return millis + 1000 * (offsetSeconds - start.time().toSecondOfDay());
    }
}
