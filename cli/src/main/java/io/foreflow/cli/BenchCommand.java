package io.foreflow.cli;

import io.foreflow.lab.emulator.bench.EmulationBenchCommand;
import io.foreflow.lab.harness.bench.DatapathCommand;
import io.foreflow.lab.harness.storm.LayoutCommand;
import io.foreflow.lab.harness.storm.StormCommand;
import io.foreflow.lab.harness.storm.load.LoadCommand;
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
