package io.foreflow.agent.supervisor;

import io.foreflow.common.history.History;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a host's data path alive: it replaces a dead or hung agent, and forwards plainly if that keeps happening. */
final class Supervisor {
    private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);

    // Silence is counted in polls and not by the clock, so a pause of the whole machine is not held against the agent.
    private static final long POLL_MILLIS = 50;
    private static final long OVERDUE_MILLIS = Worker.BEAT_MILLIS + POLL_MILLIS;
    private static final long START_LIMIT_MILLIS = 60_000;

    private static final Pattern LOOP_ON_DISK = Pattern.compile("\\d+ \\((agent|forwarder)-[\\d-]+\\) D ");

    private enum Ending {
        DRAINED,
        BAD_INPUT,
        DIED,
        HUNG
    }

    private final Path configFile;
    private final History history;
    private final Failures failures = new Failures();

    /** Loads its classes while the worker is silent, so that a hang does not cost its detection and a whole start. */
    private @Nullable Process understudy;

    private boolean everServed;

    Supervisor(Path configFile, History history) {
        this.configFile = configFile;
        this.history = history;
    }

    /** Returns an exit status only if the first agent refuses its settings, or not even forwarding works. */
    int run() throws IOException, InterruptedException {
        WorkerRole duty = WorkerRole.AGENT;
        while (true) {
            Process worker = understudy == null ? start(duty) : understudy;
            understudy = null;
            Ending ending;
            try {
                ending = watch(worker, duty);
            } finally {
                worker.destroyForcibly().waitFor();
            }
            history.record("worker_ended", "pid", worker.pid(), "cause", nameOf(ending));
            LOG.warn("The {} (process {}) ended: {}", nameOf(duty), worker.pid(), nameOf(ending));
            if (ending == Ending.BAD_INPUT && (!everServed || duty == WorkerRole.FORWARDER)) {
                return Worker.BAD_INPUT;
            }
            if (ending != Ending.DRAINED && failures.add(System.nanoTime()) && duty == WorkerRole.AGENT) {
                LOG.error("The agent keeps failing. Forwarding plainly until the supervisor is restarted.");
                duty = WorkerRole.FORWARDER;
                dismissUnderstudy();
            }
        }
    }

    private Process start(WorkerRole duty) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-cp", classPath(), Worker.class.getName()));
        command.addAll(List.of(duty.name(), configFile.toString()));
        return new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    /** An installation's jars are looked up afresh, because an upgrade changes their names. */
    static String classPath() {
        return Optional.ofNullable(System.getProperty("foreflow.home"))
                .map(home -> Path.of(home, "lib"))
                .filter(Files::isDirectory)
                .map(lib -> lib + "/*")
                .orElse(System.getProperty("java.class.path"));
    }

    private Ending watch(Process worker, WorkerRole duty) throws IOException, InterruptedException {
        cue(worker);
        boolean serving = false;
        long silentMillis = 0;
        long usedBeforeMillis = 0;
        boolean onDisk = false;
        while (!worker.waitFor(POLL_MILLIS, TimeUnit.MILLISECONDS)) {
            if (hasBeaten(worker.getInputStream())) {
                if (!serving) {
                    history.record("worker_serving", "pid", worker.pid(), "duty", nameOf(duty));
                }
                serving = true;
                everServed = true;
                silentMillis = 0;
                dismissUnderstudy();
                continue;
            }
            silentMillis += POLL_MILLIS;
            if (!serving) {
                if (silentMillis >= START_LIMIT_MILLIS) {
                    return Ending.HUNG;
                }
            } else if (silentMillis == OVERDUE_MILLIS) {
                usedBeforeMillis = usedMillis(worker);
                onDisk = false;
            } else if (silentMillis > OVERDUE_MILLIS) {
                onDisk = onDisk || isLoopOnDisk(Path.of("/proc/" + worker.pid() + "/task"));
                HeartbeatWatch.Verdict verdict = HeartbeatWatch.judge(
                        silentMillis - OVERDUE_MILLIS, usedMillis(worker) - usedBeforeMillis, onDisk);
                if (verdict == HeartbeatWatch.Verdict.HUNG) {
                    return Ending.HUNG;
                } else if (verdict == HeartbeatWatch.Verdict.SUSPECT && understudy == null) {
                    understudy = start(duty);
                }
            }
        }
        return switch (worker.exitValue()) {
            case 0 -> Ending.DRAINED;
            case Worker.BAD_INPUT -> Ending.BAD_INPUT;
            default -> Ending.DIED;
        };
    }

    private void dismissUnderstudy() {
        if (understudy != null) {
            understudy.destroyForcibly();
            understudy = null;
        }
    }

    /** Whether an event loop among these threads is in Linux's uninterruptible sleep. */
    static boolean isLoopOnDisk(Path threads) {
        try (DirectoryStream<Path> all = Files.newDirectoryStream(threads)) {
            for (Path thread : all) {
                if (LOOP_ON_DISK
                        .matcher(Files.readString(thread.resolve("stat")))
                        .lookingAt()) {
                    return true;
                }
            }
        } catch (IOException | DirectoryIteratorException e) {
            LOG.debug("Cannot tell what the worker waits for: {}", e.toString());
        }
        return false;
    }

    private static long usedMillis(Process worker) {
        return worker.info().totalCpuDuration().map(Duration::toMillis).orElse(0L);
    }

    private static void cue(Process worker) {
        try {
            worker.getOutputStream().write(0);
            worker.getOutputStream().flush();
        } catch (IOException e) {
            LOG.debug("The worker has already ended, and its exit status says why: {}", e.toString());
        }
    }

    /** Passes on whatever else the worker prints, such as a thread dump. */
    private static boolean hasBeaten(InputStream output) throws IOException {
        boolean beaten = false;
        for (byte next : output.readNBytes(output.available())) {
            if (next == Worker.BEAT) {
                beaten = true;
            } else {
                System.out.write(next);
            }
        }
        return beaten;
    }

    private static String nameOf(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
