package io.foreflow.lab.harness.launch;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * Measures how long some processes were ready to run but had no core. On a crowded machine, windows hold the senders
 * back before any link or disk has a backlog, so the emulation's own meters see nothing wrong.
 */
public final class CoreWait {
    private final Map<Process, Map<Path, Long>> nanosAtStart;
    private final long startedNanos = System.nanoTime();

    public CoreWait(Stream<Process> processes) {
        nanosAtStart = processes.collect(Collectors.toMap(each -> each, CoreWait::nanosByThread));
    }

    /** The share of the time since the start, summed over threads, and averaged over the processes that have lived throughout; 0 if none has. */
    public double share() {
        return sharesByThread().mapToDouble(DoubleStream::sum).average().orElse(0);
    }

    /** The share of the one thread that has waited most, which does not grow with the number of threads. */
    public double worstShare() {
        return sharesByThread().flatMapToDouble(shares -> shares).max().orElse(0);
    }

    private Stream<DoubleStream> sharesByThread() {
        double elapsedNanos = (double) (System.nanoTime() - startedNanos);
        return nanosAtStart.entrySet().stream()
                .filter(process -> process.getKey().isAlive())
                .map(process -> nanosByThread(process.getKey()).entrySet().stream()
                        .mapToLong(
                                thread -> thread.getValue() - process.getValue().getOrDefault(thread.getKey(), 0L))
                        .mapToDouble(nanos -> (double) Math.max(0, nanos) / elapsedNanos));
    }

    /** Zero where the kernel does not count it. */
    private static Map<Path, Long> nanosByThread(Process process) {
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
            return threads.distinct().collect(Collectors.toMap(thread -> thread, CoreWait::nanos));
        } catch (IOException | UncheckedIOException gone) {
            return Map.of();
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
