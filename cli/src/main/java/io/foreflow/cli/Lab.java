package io.foreflow.cli;

import io.foreflow.common.BadInputException;
import io.foreflow.common.JsonOption;
import io.foreflow.common.settings.Address;
import io.foreflow.lab.checker.CheckCommand;
import io.foreflow.lab.emulator.host.HardwareCommand;
import io.foreflow.lab.emulator.switches.SwitchCommand;
import io.foreflow.lab.emulator.switches.SwitchConfig;
import io.foreflow.lab.harness.framework.DemoCommand;
import io.foreflow.lab.harness.framework.DownCommand;
import io.foreflow.lab.harness.framework.LabDirectory;
import io.foreflow.lab.harness.framework.LabStatus;
import io.foreflow.lab.harness.framework.UpCommand;
import io.foreflow.lab.harness.hedera.HederaCommand;
import io.foreflow.lab.harness.run.RunCommand;
import io.foreflow.lab.harness.scatter.ScatterCommand;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.simulator.SimulateCommand;
import io.foreflow.lab.traces.ImportCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The lab, which a checkout has and the archive does not. As a picocli mixin, it finds the cluster that {@code up} started. */
final class Lab {
    static final boolean IS_PRESENT = Lab.class.getResource("/io/foreflow/lab/scenario/Scenario.class") != null;

    /** Those that users type, for the archive to say where they are. */
    static final Set<String> COMMAND_NAMES =
            Set.of("demo", "up", "down", "simulate", "run", "scatter", "import", "check", "bench", "switch");

    @Option(
            names = "--state",
            paramLabel = "DIR",
            description = "Where a running lab cluster is noted. Default: .lab in the checkout.")
    private @Nullable Path state;

    /** The status ports of its controllers, if a cluster that has them is up. */
    List<Address> controllers() throws IOException {
        return IS_PRESENT ? LabDirectory.at(state).controllers() : List.of();
    }

    /** Returns whether all its nodes are healthy. */
    boolean showStatus(JsonOption json) throws IOException, InterruptedException {
        if (!IS_PRESENT) {
            throw new BadInputException("name an agent's settings with --config");
        }
        return LabStatus.show(LabDirectory.at(state), json);
    }

    static List<Class<?>> commands() {
        if (!IS_PRESENT) {
            return List.of();
        }
        return List.of(
                // Try it on real jobs.
                DemoCommand.class,
                UpCommand.class,
                DownCommand.class,
                // Compare policies on a scenario.
                SimulateCommand.class,
                RunCommand.class,
                ScatterCommand.class,
                ImportCommand.class,
                CheckCommand.class,
                BenchCommand.class,
                // The lab's own nodes.
                SwitchCommand.class,
                HardwareCommand.class,
                HederaCommand.class);
    }

    /** Its part of the page of settings. */
    static String settings() {
        return IS_PRESENT
                ? SettingsCommand.section("Switch", SwitchConfig.class)
                        + SettingsCommand.section("Scenario", Scenario.class)
                : "";
    }
}
