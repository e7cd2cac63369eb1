package io.foreflow.common.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.model.Topology.Host;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RackTableTest {
    private static final Map<String, String> ADDRESSES =
            Map.of("a", "192.0.2.1", "b", "192.0.2.2", "c", "192.0.2.3", "d", "192.0.2.4", "192.0.2.4", "192.0.2.4");

    @TempDir
    Path directory;

    @Test
    void hostsAndRacksKeepTheirNumbers() throws IOException {
        List<Host> first = table("a /east\r\n\r\n# spare\r\nb\t/west\r\n").applyTo(List.of());

        assertThat(table("192.0.2.4 /north\nd /north\nc /west\nb /west").applyTo(first))
                .containsExactly(
                        new Host("a", "192.0.2.1", 0, true),
                        new Host("b", "192.0.2.2", 1),
                        new Host("d", "192.0.2.4", 2),
                        new Host("c", "192.0.2.3", 1));
    }

    @Test
    void mistakesAreNamedByLine() {
        assertThatThrownBy(() -> table("a /east\nb")).hasMessageContaining(":2: expected a host and its rack");
        assertThatThrownBy(() -> table("e /east")).hasMessageContaining(":1: e does not resolve");
        assertThatThrownBy(() -> table("d /east\n192.0.2.4 /west")).hasMessageContaining("is d, which is in /east");
    }

    private RackTable table(String text) throws IOException {
        return new RackTable(
                Files.writeString(directory.resolve("table"), text), name -> Optional.ofNullable(ADDRESSES.get(name)));
    }
}
