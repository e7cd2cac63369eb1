package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.SettingsFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TopologyCommandTest {
    @Test
    void printsATopologyThatKeepsTheOtherKeysAndEveryNumber(@TempDir Path directory) throws IOException {
        Path table = Files.writeString(directory.resolve("table"), "127.0.0.2 /east\n127.0.0.3 /west\n");
        Path file = Files.writeString(directory.resolve("topology.yaml"), """
                spines: 4
                uplink: 40Gbit/s
                hosts: [{name: a, address: 127.0.0.1, rack: 0}, {name: "007", address: 127.0.0.2, rack: 0}]
                """);
        String[] args = {"topology", table.toString(), "--update", file.toString()};
        StringWriter printed = new StringWriter();

        assertThat(Main.commandLine(args).setOut(new PrintWriter(printed)).execute(args))
                .isZero();

        Topology updated = SettingsFile.parse(printed.toString(), Topology.class);
        assertThat(updated).usingRecursiveComparison().ignoringFields("hosts").isEqualTo(Topology.read(file));
        assertThat(updated.hosts())
                .containsExactly(
                        new Topology.Host("a", "127.0.0.1", 0, true),
                        new Topology.Host("007", "127.0.0.2", 0),
                        new Topology.Host("127.0.0.3", "127.0.0.3", 1));
    }
}
