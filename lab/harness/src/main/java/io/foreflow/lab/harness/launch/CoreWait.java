package io.foreflow.lab.harness.launch;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Measures how long some processes were ready to run but had no core. On a crowded machine, windows hold the senders
 * back before any link or disk has a backlog, so the emulation's own meters see nothing wrong.
 */
public final class CoreWait {
    private final Map<Process, Long> nanosAtStart;
    private final long startedNanos = System.nanoTime();

    public CoreWait(List<Child> children) {
        nanosAtStart = children.stream().map(Child::process).collect(Collectors.toMap(each -> each, CoreWait::nanos));
    }

    /** The share of the time since the start, averaged over the processes that have lived throughout; 0 if none has. */
    public double share() {
        double elapsedNanos = (double) (System.nanoTime() - startedNanos);
        return nanosAtStart.entrySet().stream()
                .filter(entry -> entry.getKey().isAlive())
                .mapToDouble(entry -> (double) Math.max(0, nanos(entry.getKey()) - entry.getValue()) / elapsedNanos)
                .average()
                .orElse(0);
    }

    /** Summed over its threads. Zero where the kernel does not count it. */
    private static long nanos(Process process) {
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
            return threads.mapToLong(CoreWait::nanos).sum();
        } catch (IOException | UncheckedIOException gone) {
            return 0;
        }
    }

    private static long nanos(Path thread) {
        try {
            return Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", -1)[1]);
        } catch (IOException gone) {
            return 0;
        }
    }
}
