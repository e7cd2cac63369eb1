package io.foreflow.controller.raft.command;

import picocli.CommandLine.Command;

/** {@code foreflow replica}. */
@Command(
        name = "replica",
        description = "Look at the controller's replicas, replace one, or recover from the loss of most.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {ListCommand.class, ReplaceCommand.class, RecoverCommand.class})
public final class ReplicaCommand {}
