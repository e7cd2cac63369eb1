package io.foreflow.lab.scatter;

import io.foreflow.core.BadInputException;
import io.foreflow.core.Json;
import io.foreflow.fabric.admin.FabricAdmin;
import io.foreflow.fabric.admin.FabricReport;
import io.foreflow.lab.cluster.Figures;
import io.foreflow.lab.launch.FileTrees;
import io.foreflow.lab.night.Outcome;
import io.foreflow.lab.run.Audit;
import io.foreflow.report.Comparison;
import io.foreflow.report.ReportFiles;
import io.foreflow.report.RunReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code foreflow scatter report}. */
@Command(name = "report", description = "Merge the machines' results, check the history and write the report.")
final class ReportCommand implements Callable<Integer> {
    @Parameters(paramLabel = "RESULTS", arity = "1..*", description = "A copy of each machine's 'results' directory.")
    private List<Path> results;

    @Option(names = "--out", paramLabel = "DIR", required = true, description = "Where to write the report.")
    private Path out;

    @Option(
            names = "--skew",
            paramLabel = "TIME",
            defaultValue = "10ms",
            description = "How far the machines' clocks may differ. Default: ${DEFAULT-VALUE}.")
    private Duration skew;

    @Override
    public Integer call() throws IOException {
        Night night = readNight();
        Path merged = ReportFiles.prepare(out).resolve(night.policy().toString());
        for (String part : List.of("history", "fabric", "logs")) {
            FileTrees.delete(merged.resolve(part));
            for (Path machine : results) {
                FileTrees.copy(machine.resolve(part), merged.resolve(part));
            }
        }
        FabricReport fabric = new FabricAdmin(merged.resolve("fabric"))
                .report(Instant.ofEpochMilli(night.zeroMillis()), Instant.ofEpochMilli(night.endMillis()));
        Outcome outcome = night.outcome();
        RunReport report = new Figures(night.policy(), night.scale(), fabric, night.agents())
                .report(
                        outcome.jobs(),
                        outcome.delivery(),
                        night.boundS(),
                        Audit.of(merged.resolve("history"), skew, outcome.findings()));
        return Comparison.publish(night.name(), List.of(report), Optional.of(out), System.out);
    }

    private Night readNight() {
        for (Path machine : results) {
            if (!Files.isDirectory(machine.resolve("fabric"))) {
                throw new BadInputException(machine + " is not a machine's 'results' directory");
            }
        }
        List<Path> nights = results.stream()
                .map(machine -> machine.resolve(Night.FILE))
                .filter(Files::exists)
                .toList();
        if (nights.size() != 1) {
            throw new BadInputException("found " + nights.size() + " of " + Night.FILE
                    + "; give the results of one finished run, the driver's among them");
        }
        try {
            return Json.MAPPER.readValue(nights.get(0).toFile(), Night.class);
        } catch (IOException e) {
            throw new BadInputException(nights.get(0) + ": cannot be read: " + e.getMessage(), e);
        }
    }
}
