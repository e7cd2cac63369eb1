package io.foreflow.cli;

import io.foreflow.agent.admin.FleetStatus;
import io.foreflow.agent.admin.Targets;
import io.foreflow.common.JsonOption;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code foreflow status}. */
@Command(
        name = "status",
        description = "Show a real cluster's agents or, without --config, the lab that 'foreflow up' started.",
        footer = "Exits with 1 unless all are healthy.")
final class StatusCommand implements Callable<Integer> {
    @ArgGroup(exclusive = false)
    private @Nullable Targets agents;

    @Mixin
    private Lab lab;

    @Mixin
    private JsonOption json = new JsonOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
        return (agents == null ? lab.showStatus(json) : FleetStatus.show(agents, json)) ? 0 : 1;
    }
}
