package io.foreflow.common.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foreflow.common.BadInputException;
import io.foreflow.common.Processes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Finds one host's rack as Hadoop's ResourceManager does: in a table, or by the site's script. */
public final class HadoopRacks {
    public static final String DEFAULT = "/default-rack";

    private static final int SCRIPT_SECONDS = 30;
    private static final String INSTEAD = ". Mend that, or name the rack in FOREFLOW_RACK";

    private HadoopRacks() {}

    /** Empty if neither is set up on this machine. Many sites name a file everywhere, and put it only on their masters. */
    public static Optional<String> find(Function<String, Optional<String>> settings, String name, String address) {
        Optional<Path> table =
                settings.apply("net.topology.table.file.name").map(Path::of).filter(Files::exists);
        Optional<Path> script =
                settings.apply("net.topology.script.file.name").map(Path::of).filter(Files::exists);
        try {
            if (table.isPresent()) {
                return lookUp(table.get(), name, address);
            }
            return script.isPresent() ? Optional.of(run(script.get(), address)) : Optional.empty();
        } catch (IOException e) {
            throw new BadInputException(BadInputException.describe("cannot find this host's rack", e) + INSTEAD, e);
        }
    }

    /** A machine often knows only the first part of the name that the table has. */
    private static Optional<String> lookUp(Path table, String name, String address) throws IOException {
        return RackTable.linesOf(table).stream()
                .map(line -> line.strip().split("\\s+", -1))
                .filter(row -> row.length == 2
                        && (row[0].equals(address)
                                || row[0].equalsIgnoreCase(name)
                                || RackTable.isShortFor(name, row[0])))
                .min(Comparator.comparing(row -> RackTable.isShortFor(name, row[0])))
                .map(row -> row[1]);
    }

    private static String run(Path script, String address) throws IOException {
        Process process = new ProcessBuilder(script.toString(), address)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        CompletableFuture.delayedExecutor(SCRIPT_SECONDS, TimeUnit.SECONDS).execute(process::destroyForcibly);
        String rack = Processes.awaitEnd(process) == 0
                ? new String(process.getInputStream().readAllBytes(), UTF_8).strip()
                : "";
        if (!rack.matches("\\S{1,255}")) {
            throw new IOException(script + " " + address + " has failed, or has not printed one rack");
        }
        return rack;
    }
}
