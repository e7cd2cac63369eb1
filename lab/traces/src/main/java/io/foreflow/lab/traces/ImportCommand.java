package io.foreflow.lab.traces;

import io.foreflow.common.BadInputException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code foreflow import}. */
@Command(
        name = "import",
        description = "Print a scenario made from Spark event logs, a coflow-benchmark trace or a SWIM trace.")
public final class ImportCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "The trace, or a directory of Spark event logs.")
    private Path source;

    @Option(names = "--largest", paramLabel = "N", description = "Keep only the N largest shuffles.")
    private int largest = Integer.MAX_VALUE;

    @Override
    public Integer call() throws IOException {
        if (largest < 1) {
            throw new BadInputException("--largest must be at least 1");
        }
        System.out.write(read(source).largest(largest).toYaml(source).getBytes(StandardCharsets.UTF_8));
        System.out.flush();
        return 0;
    }

    static TracedNight read(Path source) {
        if (Files.isDirectory(source)) {
            return SparkLogs.read(source);
        }
        try (Lines lines = new Lines(source)) {
            if (!lines.advance()) {
                throw lines.error("the file is empty");
            }
            if (lines.text().startsWith("{")) {
                return SparkLogs.read(source);
            }
            return switch (lines.fieldCount()) {
                case CoflowTrace.HEADER_FIELDS -> CoflowTrace.read(lines);
                case SwimTrace.FIELDS -> SwimTrace.read(lines);
                default ->
                    throw lines.error(
                            "not a Spark event log (JSON lines), a coflow-benchmark trace (starts with 2 numbers)"
                                    + " or a SWIM trace (6 columns, with tabs or spaces between them)");
            };
        }
    }
}
