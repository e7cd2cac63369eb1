package io.foreflow.scenario;

import io.foreflow.core.settings.Setting;
import io.foreflow.core.settings.Size;
import java.time.Duration;
import java.util.List;

/** One entry under {@code jobs}. {@link Workload} turns it into a {@link Job} for each copy. */
public record JobSpec(
        @Setting("Unique among the jobs.") String name,

        @Setting(value = "Map tasks.", min = 1, max = TASKS_MAX)
        int maps,

        @Setting(value = "Reduce tasks.", min = 1, max = TASKS_MAX)
        int reducers,

        @Setting(value = "What the maps send the reducers, in all.", max = SHUFFLE_BYTES_MAX)
        Size shuffle,

        @Setting(value = "The earliest that it may start.", byDefault = "0s")
        Duration submit,

        @Setting(value = "Jobs that must finish first, with all their copies.", byDefault = "[]")
        List<String> after,

        @Setting(value = "Compute in each map, drawn within 10% of this.", byDefault = "10s")
        Duration mapTime,

        @Setting(value = "Compute after each reducer's last fetch, drawn likewise.", byDefault = "5s")
        Duration reduceTime,

        @Setting(value = "The Zipf exponent of reducer sizes.", byDefault = "0", max = 100)
        double partitionSkew,

        @Setting(value = "The Zipf exponent of map output sizes.", byDefault = "0", max = 100)
        double mapSkew,

        @Setting(value = "Racks that hold its maps; empty means all.", byDefault = "[]")
        List<Integer> mapRacks,

        @Setting(value = "Racks that hold its reducers; empty means all.", byDefault = "[]")
        List<Integer> reduceRacks,

        @Setting(value = "Copies, named NAME-0, NAME-1 and so on.", byDefault = "1", min = 1, max = 1_000_000)
        int count,

        @Setting(value = "The gap between the copies' submit times.", byDefault = "0s")
        Duration every) {

    static final int TASKS_MAX = 1_000_000;
    /** Under 2^53, so that a double holds any offset exactly. */
    static final long SHUFFLE_BYTES_MAX = 9_000_000_000_000_000L;

    String nameOfCopy(int copy) {
        return count == 1 ? name : name + "-" + copy;
    }
}
