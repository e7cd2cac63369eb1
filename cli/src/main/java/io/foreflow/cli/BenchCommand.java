package io.foreflow.cli;

import io.foreflow.bench.LayoutCommand;
import io.foreflow.bench.LoadCommand;
import io.foreflow.bench.StormCommand;
import io.foreflow.fabric.bench.EmulationBenchCommand;
import io.foreflow.lab.bench.DatapathCommand;
import picocli.CommandLine.Command;

@Command(
        name = "bench",
        description = "Run a benchmark.",
        subcommands = {
            DatapathCommand.class,
            StormCommand.class,
            LayoutCommand.class,
            LoadCommand.class,
            EmulationBenchCommand.class
        })
final class BenchCommand {}
