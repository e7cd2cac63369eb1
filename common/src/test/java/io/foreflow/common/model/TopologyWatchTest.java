package io.foreflow.common.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TopologyWatchTest {
    private static final String A = "{name: a, address: 192.0.2.1, rack: 0}";
    private static final String B = "{name: b, address: 192.0.2.2, rack: 1}";

    private final List<Topology> heard = new ArrayList<>();

    @TempDir
    Path directory;

    @Test
    void followsHostsThatComeAndRetireButNoRenumbering() throws IOException {
        Path file = write(A);
        try (TopologyWatch watch = new TopologyWatch(file, Topology.read(file))) {
            for (String hosts : List.of(A, A + ", " + B, "{", B)) {
                write(hosts);
                watch.look(heard::add);
            }
            assertThat(heard).singleElement().isEqualTo(watch.current());
            assertThat(watch.refusal().orElseThrow()).contains("a is no longer host 0");

            write(A.replace("}", ", retired: true}") + ", " + B);
            watch.look(heard::add);
            assertThat(watch.current().serving()).containsExactly(1);
            assertThat(watch.refusal()).isEmpty();
        }
    }

    @Test
    void outlivesAnEscapeThatNamesNoCharacterAndAListenerThatFails() throws IOException {
        Path file = write(A);
        try (TopologyWatch watch = new TopologyWatch(file, Topology.read(file))) {
            write(A + ", " + B.replace("name: b", "name: \"\\U99999999\""));
            watch.look(heard::add);
            assertThat(watch.refusal().orElseThrow()).contains("not valid YAML");

            write(A + ", " + B);
            watch.look(next -> {
                throw new IllegalStateException("broken by the test");
            });
            assertThat(watch.refusal().orElseThrow()).contains("broken by the test");

            // The file has not changed since it was refused, as after a chmod.
            watch.look(heard::add);
            assertThat(heard).singleElement().isEqualTo(watch.current());
            assertThat(watch.refusal()).isEmpty();
        }
    }

    @Test
    void aFileThatRenumbersHostsIsIgnoredAtAStart() throws IOException {
        AcceptedTopology accepted = new AcceptedTopology(Optional.of(directory.resolve("state")));
        Path file = write(A);
        try (TopologyWatch watch = new TopologyWatch(file, accepted.startWith(file), accepted)) {
            write(A + ", " + B);
            watch.look(heard::add);
        }
        Path copy = directory.resolve("state/accepted-topology.yaml");
        await().until(() -> Files.exists(copy));

        write(B);
        try (TopologyWatch watch = new TopologyWatch(file, accepted.startWith(file), accepted)) {
            watch.look(heard::add);
            assertThat(heard).singleElement().isEqualTo(watch.current());
            assertThat(watch.refusal().orElseThrow()).contains("a is no longer host 0", "delete " + copy);
        }

        write(A.replace("rack: 0", "rack: 1") + ", " + B);
        assertThat(accepted.startWith(file).rackOf(0))
                .as("a restart still moves a host")
                .isOne();
        write(B);
        Files.delete(copy);
        assertThat(accepted.startWith(file).hosts()).hasSize(1);
    }

    private Path write(String hosts) throws IOException {
        return Files.writeString(directory.resolve("topology.yaml"), "{uplink: 1Gbit/s, hosts: [" + hosts + "]}");
    }
}
