package io.foreflow.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioTest {
    private static final String START = """
            cluster: {racks: 2, hosts_per_rack: 3}
            jobs:
              - {name: a, maps: 2, reducers: 2, shuffle: 1GB, count: 2}
            """;

    private static Scenario read(String yaml) throws IOException {
        Path file = Files.writeString(Files.createTempFile("night", ".yaml"), yaml);
        try {
            return Scenario.read(file);
        } finally {
            Files.delete(file);
        }
    }

    @Test
    void defaultsAreHarrowsCluster() throws IOException {
        Scenario scenario = read("jobs: [{name: a, maps: 1, reducers: 1, shuffle: 1MB}]");

        assertThat(scenario.cluster().hosts()).isEqualTo(2400);
        assertThat(scenario.cluster().uplink().bytesPerSecond()).isEqualTo(4_166_666_667L);
        assertThat(scenario.cluster().topology(10).nic().bytesPerSecond()).isEqualTo(125_000_000);
        assertThat(scenario.framework()).isEqualTo(new FetchPattern(5, 1, Duration.ofMillis(12), Fetcher.SPARK));
        assertThat(IntStream.rangeClosed(3, 8)
                        .mapToLong(streams -> (long) (scenario.cluster().disk().bytesPerSecond(streams) / 1e5)))
                .containsExactly(1500L, 1500L, 675L, 468L, 417L, 404L);
    }

    @Test
    void eventsBecomeEffects() throws IOException {
        Scenario scenario = read(START + """
                events:
                  - {at: 1s, for: 2s, link: rack1/spine3, capacity: 25%}
                  - {at: 1s, link: rack0/spine0, background: 70%}
                  - {at: 1s, disk: rack1/host2/disk3, capacity: 0%}
                  - {at: 1s, pause: rack1/host2/agent}
                """);

        assertThat(scenario.events().stream().map(Event::effect))
                .containsExactly(
                        new Effect.Capacity(new Target(Target.Kind.LINK, 1, 3, 0), 0.25),
                        new Effect.Background(new Target(Target.Kind.LINK, 0, 0, 0), 0.7),
                        new Effect.Capacity(new Target(Target.Kind.DISK, 1, 2, 3), 0),
                        new Effect.Fault(Effect.Fault.Kind.PAUSE, new Target(Target.Kind.AGENT, 1, 2, 0)));
        assertThat(scenario.events().get(0).until()).contains(Duration.ofSeconds(3));
        assertThat(scenario.events().get(3).effect().target().host(scenario.cluster()))
                .isEqualTo(5);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            name: a                        | already a job named 'a'
            name: a-1                      | already a job named 'a-1'
            name: b, after: [c]            | no job named 'c'
            name: b, after: [a, b]         | a cycle in after: b -> b
            name: b, map_racks: [2]        | rack 2 does not exist
            name: b, reduce_racks: [-1]    | rack -1 does not exist
            name: b, reducer: 3            | unknown key 'reducer'
            name: b, submit: 5             | is not a time
            name: b, submit: 9000h         | a year at most
            name: b, count: 1000000        | too large
            """)
    void aBadJobIsBlamedOnItsLine(String keys, String cause) {
        assertThatThrownBy(() -> read(START + "  - {maps: 1, reducers: 1, shuffle: 1MB, " + keys + "}"))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(".yaml:4: ")
                .hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            for: 1s                                | exactly one of
            kill: leader, pause: leader            | exactly one of
            kill: spine4                           | spine 4 does not exist
            kill: rack0/host3                      | host 3 does not exist
            kill: the boss                         | is not a target
            wipe: leaf0                            | applies only to controllers
            link: rack0/spine0                     | either capacity or background
            link: leaf0, capacity: 5%              | is not a link
            disk: rack0/host0/disk4, capacity: 5%  | disk 4 does not exist
            kill: leader, capacity: 5%             | go with a link or a disk
            """)
    void aBadEventIsBlamedOnItsLine(String keys, String cause) {
        assertThatThrownBy(() -> read(START + "events:\n  - {at: 1s, " + keys + "}"))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(".yaml:5: ")
                .hasMessageContaining(cause);
    }

    @Test
    void aCycleIsNamedWithoutTheJobsThatMerelyWaitForIt() {
        assertThatThrownBy(() -> read("""
                        jobs:
                          - {name: x, maps: 1, reducers: 1, shuffle: 1MB, after: [y]}
                          - {name: y, maps: 1, reducers: 1, shuffle: 1MB, after: [z]}
                          - {name: z, maps: 1, reducers: 1, shuffle: 1MB, after: [y]}
                        """)).hasMessageEndingWith(":3: a cycle in after: y -> z -> y");
    }

    @Property(seed = "1", tries = 400)
    void aDamagedFileIsReadOrRefusedButNeverCrashes(
            @ForAll @IntRange(max = 170) int place, @ForAll @IntRange(min = 9, max = 126) int character)
            throws IOException {
        StringBuilder text =
                new StringBuilder(START + "events: [{at: 1s, for: 2s, disk: rack1/host2/disk3, capacity: 9%}]");
        text.setCharAt(place % text.length(), (char) character);
        try {
            assertThat(Bound.of(read(text.toString())).seconds()).isPositive().isFinite();
        } catch (BadInputException refusal) {
            assertThat(refusal).hasMessageContaining(".yaml");
        }
    }
}
