package io.foreflow.lab.harness.scatter;

import picocli.CommandLine.Command;

/** {@code foreflow scatter}. */
@Command(
        name = "scatter",
        description = "Replay a scenario across separate machines.",
        synopsisSubcommandLabel = "STEP",
        subcommands = {PlanCommand.class, StartCommand.class, ReportCommand.class})
public final class ScatterCommand {}
