package io.foreflow.lab.scenario;

import io.foreflow.common.settings.Setting;
import io.foreflow.common.settings.Size;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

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

        @Setting(value = "Each map's host, counted across racks, in place of `map_racks`.", byDefault = "[]")
        List<Integer> mapHosts,

        @Setting(value = "Each reducer's host, counted across racks, in place of `reduce_racks`.", byDefault = "[]")
        List<Integer> reduceHosts,

        @Setting(value = "Each map's relative size, in place of `map_skew`.", byDefault = "[]")
        List<Double> mapWeights,

        @Setting(value = "Each reducer's relative size, in place of `partition_skew`.", byDefault = "[]")
        List<Double> partitionWeights,

        @Setting(value = "Copies, named NAME-0, NAME-1 and so on.", byDefault = "1", min = 1, max = 1_000_000)
        int count,

        @Setting(value = "The gap between the copies' submit times.", byDefault = "0s")
        Duration every,

        @Setting(
                value = "With `linux`: what its maps read of tables, in all.",
                byDefault = "0B",
                max = SHUFFLE_BYTES_MAX)
        Size scan,

        @Setting(
                value = "With `linux`: what its reducers write out and read back.",
                byDefault = "0B",
                max = SHUFFLE_BYTES_MAX)
        Size spill,

        @Setting(
                value = "With `linux`: one copy of the table that its reducers write.",
                byDefault = "0B",
                max = SHUFFLE_BYTES_MAX)
        Size output,

        @Setting(value = "With `linux`: from its start until its maps ask for slots.", byDefault = "0s")
        Duration driverTime,

        @Setting("With `linux`: the slots that it uses, in place of the hosts' own.")
        Optional<Executors> executors) {

    static final int TASKS_MAX = 1_000_000;
    /** Under 2^53, so that a double holds any offset exactly. */
    static final long SHUFFLE_BYTES_MAX = 9_000_000_000_000_000L;

    public JobSpec {
        requireOneEach("map_hosts", mapHosts, maps, "map_racks", !mapRacks.isEmpty());
        requireOneEach("reduce_hosts", reduceHosts, reducers, "reduce_racks", !reduceRacks.isEmpty());
        requireOneEach("map_weights", mapWeights, maps, "map_skew", mapSkew != 0);
        requireOneEach("partition_weights", partitionWeights, reducers, "partition_skew", partitionSkew != 0);
        for (List<Double> weights : List.of(mapWeights, partitionWeights)) {
            double sum = weights.stream()
                    .mapToDouble(weight -> weight < 0 ? Double.NaN : weight)
                    .sum();
            if (!weights.isEmpty() && !(sum > 0 && Double.isFinite(sum))) {
                throw new IllegalArgumentException("weights must not be negative, and at least one must be above 0");
            }
        }
    }

    private static void requireOneEach(String key, List<?> list, int tasks, String rival, boolean hasRival) {
        if (!list.isEmpty() && hasRival) {
            throw new IllegalArgumentException("give " + key + " or " + rival + ", not both");
        }
        if (!list.isEmpty() && list.size() != tasks) {
            throw new IllegalArgumentException(key + " has " + list.size() + " items for " + tasks + " tasks");
        }
    }

    boolean needsLinux() {
        return scan.bytes() + spill.bytes() + output.bytes() > 0 || !driverTime.isZero() || executors.isPresent();
    }

    String nameOfCopy(int copy) {
        return count == 1 ? name : name + "-" + copy;
    }
}
