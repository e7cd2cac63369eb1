package io.foreflow.cli;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import io.foreflow.agent.admin.FleetStatus;
import java.io.IOException;
import io.foreflow.lab.harness.framework.LabDirectory;
import io.foreflow.lab.harness.framework.LabStatus;
import picocli.CommandLine.Mixin;
import org.jspecify.annotations.Nullable;
import io.foreflow.agent.admin.Targets;
import picocli.CommandLine.ArgGroup;

/** {@code foreflow status}. */
@Command(
        name = "status",
        description = "Show a real cluster's agents or, without --config, the lab that 'foreflow up' started.",
        footer = "Exits with 1 unless all are healthy.")
final class StatusCommand implements Callable<Integer> {
    @ArgGroup(exclusive = false)
    private @Nullable Targets agents;

    @Mixin
    private LabDirectory lab;

    @Override
    public Integer call() throws IOException, InterruptedException {
        return (agents == null ? LabStatus.show(lab) : FleetStatus.show(agents)) ? 0 : 1;
    }
}
