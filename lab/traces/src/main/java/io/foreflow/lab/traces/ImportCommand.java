package io.foreflow.lab.traces;

import io.foreflow.common.BadInputException;
import io.foreflow.eventlogs.Codec;
import io.foreflow.eventlogs.Lines;
import io.foreflow.eventlogs.Window;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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

    @Mixin
    private Window window = new Window();

    @Override
    public Integer call() throws IOException {
        if (largest < 1) {
            throw new BadInputException("--largest must be at least 1");
        }
        TracedNight night = read(source, window).largest(largest);
        night.warnings().forEach(warning -> System.err.println("foreflow: warning: " + warning));
        System.out.write(night.toYaml(source).getBytes(StandardCharsets.UTF_8));
        System.out.flush();
        System.err.println(night.summary());
        night.observed().ifPresent(observed -> System.err.println(observed.summary()));
        return 0;
    }

    static TracedNight read(Path source, Window window) {
        return Files.isDirectory(source) || (Files.isRegularFile(source) && Codec.isZip(source))
                ? SparkLogs.read(source, window)
                : readText(source, window);
    }

    private static TracedNight readText(Path source, Window window) {
        try (Lines lines = new Lines(source)) {
            if (!lines.advance()) {
                throw lines.error("the file is empty");
            }
            if (lines.text().startsWith("{")) {
                if (!Files.isRegularFile(source)) {
                    throw lines.error("a Spark event log cannot be read from a pipe; give its file, packed or not");
                }
                return SparkLogs.read(source, window);
            } else if (window.isNarrowed()) {
                throw lines.error("--from and --until need the dates of Spark's event logs, and this is not one");
            } else if (lines.fieldCount() == CoflowTrace.HEADER_FIELDS) {
                return CoflowTrace.read(lines);
            } else if (lines.fieldCount() >= SwimTrace.FIELDS) {
                return SwimTrace.read(lines);
            }
            throw lines.error("not a Spark event log (JSON lines), a coflow-benchmark trace (starts with 2 numbers)"
                    + " or a SWIM trace (6 columns or more, with tabs or spaces between them)");
        }
    }
}
