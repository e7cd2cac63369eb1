package io.foreflow.cli;

import io.foreflow.fabric.bench.EmulationBenchCommand;
import picocli.CommandLine.Command;

@Command(
        name = "bench",
        description = "Runs a benchmark.",
        subcommands = {EmulationBenchCommand.class})
final class BenchCommand {}
