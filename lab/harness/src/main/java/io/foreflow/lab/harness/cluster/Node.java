package io.foreflow.lab.harness.cluster;

import io.foreflow.common.settings.Address;
import io.foreflow.lab.harness.launch.Jvm;
import java.nio.file.Path;

/**
 * One process of a cluster, before it starts.
 *
 * @param settings what its configuration file holds: a settings record, or a map
 * @param probe its status port
 */
public record Node(String name, Kind kind, Object settings, Address probe) {
    /** Each is a subcommand of {@code foreflow}. */
    public enum Kind {
        CONTROLLER("controller"),
        SWITCH("switch"),
        REPORTER("reporter"),
        HEDERA("hedera"),
        HARDWARE("hardware"),
        AGENT("agent");

        private final String command;

        Kind(String command) {
            this.command = command;
        }

        public Jvm jvm(Path config) {
            if (this == AGENT) {
                return Jvm.asShippedAgent(command, "--config", config);
            }
            Jvm jvm = Jvm.foreflow(command, "--config", config).options("-XX:MaxDirectMemorySize=2g");
            return this == CONTROLLER ? jvm.heapMegabytes(1024).options("-XX:ActiveProcessorCount=4", "-Xms256m") : jvm;
        }
    }
}
