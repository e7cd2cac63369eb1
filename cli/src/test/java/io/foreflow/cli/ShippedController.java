package io.foreflow.cli;

import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.SettingsWriter;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.harness.launch.Sandbox;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A lone controller with its shipped JVM options, for tests of its memory and its reports. */
final class ShippedController {
    /** What docs/sizing.md promises for up to 100 hosts. */
    static final long SMALL_MAX_BYTES = 1_000_000_000;

    final Address listen;
    final Address status;
    final Path settings;
    private final Child child;

    ShippedController(Sandbox sandbox, Topology topology, String moreSettings) throws IOException {
        listen = sandbox.address();
        status = sandbox.address();
        Path directory = sandbox.directory("controller");
        SettingsWriter.write(directory.resolve("topology.yaml"), topology);
        settings = Files.writeString(
                directory.resolve("controller.yaml"), """
                listen: %s
                status: %s
                topology: topology.yaml
                replica: {id: 0, peers: [%d], directory: log}
                %s
                """.formatted(listen, status, sandbox.port(), moreSettings));
        child = sandbox.start(
                "controller", Jvm.withOptionsOf("controller/jvm.options", "controller", "--config", settings));
    }

    /** A heap that is mapped three times counts once. */
    long proportionalBytes() throws IOException {
        return Files.readAllLines(Path.of("/proc/" + child.process().pid() + "/smaps_rollup")).stream()
                .filter(line -> line.startsWith("Pss:"))
                .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }
}
