package io.foreflow.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.foreflow.common.settings.SettingsFile;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class WorkloadTest {
    private static Scenario scenario(String jobs) {
        return SettingsFile.parse(
                "{scale: 8, cluster: {racks: 3, hosts_per_rack: 4}, jobs: [" + jobs + "]}", Scenario.class);
    }

    private static List<Integer> mapHosts(Job job) {
        return IntStream.range(0, job.maps()).map(job::mapHost).boxed().toList();
    }

    @Property(seed = "1", tries = 200)
    void blocksAddUpToTheShuffleExactly(
            @ForAll @IntRange(min = 1, max = 40) int maps,
            @ForAll @IntRange(min = 1, max = 40) int reducers,
            @ForAll @LongRange(max = JobSpec.SHUFFLE_BYTES_MAX) long bytes,
            @ForAll @DoubleRange(max = 5) double skew) {
        Job job = Workload.of(scenario("{name: a, maps: " + maps + ", reducers: " + reducers + ", shuffle: " + bytes
                        + "B, partition_skew: " + skew + ", map_skew: " + skew + "}"))
                .jobs()
                .get(0);

        long[] blocks = IntStream.range(0, maps * reducers)
                .mapToLong(block -> job.blockBytes(block / reducers, block % reducers))
                .toArray();
        assertThat(Arrays.stream(blocks).sum()).isEqualTo(bytes);
        assertThat(Arrays.stream(blocks).min().orElseThrow()).isNotNegative();
    }

    @Test
    void reducersFollowZipf() {
        Job job = Workload.of(scenario("{name: a, maps: 1, reducers: 3, shuffle: 11MB, partition_skew: 1}"))
                .jobs()
                .get(0);

        assertThat(IntStream.range(0, 3).mapToLong(reducer -> job.blockBytes(0, reducer)))
                .containsExactlyInAnyOrder(6_000_000L, 3_000_000L, 2_000_000L);
    }

    @Test
    void tasksAreSpreadEvenlyOverTheAllowedRacks() {
        Job job = Workload.of(scenario("{name: a, maps: 16, reducers: 1, shuffle: 1MB, map_racks: [2, 0]}"))
                .jobs()
                .get(0);

        assertThat(mapHosts(job)).containsExactlyInAnyOrder(0, 0, 1, 1, 2, 2, 3, 3, 8, 8, 9, 9, 10, 10, 11, 11);
        assertThat(job.fetchOrder(0))
                .containsExactlyInAnyOrder(IntStream.range(0, 16).toArray());
    }

    @Test
    void scaleChangesSizesAloneAndTheSeedChangesPlaces() {
        Scenario scenario = scenario("{name: a, maps: 30, reducers: 5, shuffle: 8GB}");
        Job plain = Workload.of(scenario).jobs().get(0);
        Job scaled = Workload.scaled(scenario).jobs().get(0);

        assertThat(scaled.shuffleBytes()).isEqualTo(1_000_000_000);
        assertThat(mapHosts(scaled)).isEqualTo(mapHosts(plain));
        assertThat(scaled.fetchOrder(3)).isEqualTo(plain.fetchOrder(3)).isNotEqualTo(plain.fetchOrder(4));
        assertThat(mapHosts(Workload.of(scenario.withSeed(2)).jobs().get(0))).isNotEqualTo(mapHosts(plain));
    }

    @Test
    void waitingForAJobMeansWaitingForAllItsCopies() {
        List<Job> jobs = Workload.of(scenario("{name: b, maps: 1, reducers: 1, shuffle: 1MB, after: [a]},"
                        + "{name: a, maps: 1, reducers: 1, shuffle: 1MB, count: 2, submit: 1s, every: 2s}"))
                .jobs();

        assertThat(jobs).extracting(Job::name).containsExactly("b", "a-0", "a-1");
        assertThat(jobs.get(0).after()).containsExactly(1, 2);
        assertThat(jobs.get(2).submitNanos()).isEqualTo(3_000_000_000L);
    }

    @Test
    void theBoundIsTheBusiestResourceOrTheLongestChain() {
        String job = "maps: 1, reducers: 1, shuffle: 1500MB, map_time: 0s, reduce_time: 0s";
        Bound bound = Bound.of(scenario("{name: a, submit: 7s, map_hosts: [0], " + job + "},"
                + "{name: b, after: [a], map_hosts: [1], " + job + "}"));

        assertThat(bound.resourceSeconds()).isCloseTo(10, within(1e-6));
        assertThat(bound.seconds()).isCloseTo(27, within(1e-6));
    }

    @Test
    void onlyBytesThatLeaveARackCountAgainstItsUplinks() {
        Scenario scenario = SettingsFile.parse("""
                cluster: {racks: 2, hosts_per_rack: 2, nic: 100MB/s, oversubscription: 20}
                jobs: [{name: a, maps: 2, reducers: 4, shuffle: 1GB, map_racks: [0]}]
                """, Scenario.class);

        assertThat(Bound.of(scenario).resourceSeconds()).isCloseTo(50, within(1e-6));
    }
}
