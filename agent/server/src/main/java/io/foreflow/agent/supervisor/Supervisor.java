package io.foreflow.agent.supervisor;

import io.foreflow.common.history.History;
import io.foreflow.common.net.ListenException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a host's data path alive. It holds the listening sockets and replaces a dead or hung agent. If the agent cannot
 * run, it goes back to the last settings that worked, and failing that forwards plainly.
 */
final class Supervisor {
    /** JVM options for the agent alone. */
    static final String AGENT_OPTIONS_VARIABLE = "FOREFLOW_AGENT_OPTS";

    private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);

    // Silence is counted in polls and not by the clock, so a pause of the whole machine is not held against the agent.
    private static final long POLL_MILLIS = 50;
    private static final long OVERDUE_MILLIS = Worker.BEAT_MILLIS + POLL_MILLIS;
    private static final long START_LIMIT_MILLIS = 60_000;

    private static final Pattern LOOP_ON_DISK = Pattern.compile("\\d+ \\((agent|forwarder)-[\\d-]+\\) D ");

    private static final long PAUSE_MILLIS = 2000;

    private enum Ending {
        DRAINED,
        BAD_INPUT,
        /** One of its addresses is not this machine's, or not yet. */
        NO_ADDRESS,
        DIED,
        HUNG
    }

    private final Path configFile;
    private final LastSettings last;
    private final History history;
    private final Runnable workerServes;
    private final Failures failures = new Failures();
    private final HeldSockets sockets;
    private final SupervisorSocket socket;
    /** Loads its classes while the agent is silent, so that a hang does not cost its detection and a whole start. */
    private @Nullable Process standby;
    /** Why the next worker is not an ordinary agent. */
    private volatile String cause = "";

    private boolean serving;
    private boolean everServed;

    Supervisor(Path configFile, HeldSockets sockets, LastSettings last, History history, Runnable workerServes) {
        this.configFile = configFile;
        this.sockets = sockets;
        this.last = last;
        this.history = history;
        this.workerServes = workerServes;
        this.socket = new SupervisorSocket(sockets, last, reason -> cause = reason);
    }

    /** Returns an exit status only if nothing has ever served, and not even forwarding is possible. */
    int run() throws IOException, InterruptedException {
        try (sockets;
                socket) {
            for (WorkerRole role = WorkerRole.AGENT; ; ) {
                Ending ending = runWorker(role);
                if (ending == Ending.BAD_INPUT && role == WorkerRole.FORWARDER && !everServed) {
                    return Worker.BAD_INPUT;
                }
                WorkerRole next = after(role, ending);
                if (!serving && next.compareTo(role) <= 0 && (ending != Ending.DIED || role == WorkerRole.FORWARDER)) {
                    Thread.sleep(PAUSE_MILLIS);
                }
                role = next;
            }
        } finally {
            dismissStandby();
        }
    }

    private Ending runWorker(WorkerRole role) throws IOException, InterruptedException {
        Process worker;
        if (role == WorkerRole.AGENT && standby != null && standby.isAlive()) {
            worker = standby;
            standby = null;
        } else {
            dismissStandby();
            worker = start(role);
        }
        Ending ending;
        try {
            ending = watch(worker, role);
        } finally {
            worker.destroyForcibly().waitFor();
            sockets.workerEnded();
        }
        history.record("worker_ended", "pid", worker.pid(), "cause", nameOf(ending));
        LOG.warn("The {} (process {}) ended: {}", dutyOf(role), worker.pid(), nameOf(ending));
        return ending;
    }

    private WorkerRole after(WorkerRole role, Ending ending) {
        boolean mayGoBack = role == WorkerRole.AGENT && !last.text().isEmpty();
        return switch (ending) {
            case DRAINED -> WorkerRole.AGENT;
            case NO_ADDRESS -> mayGoBack ? WorkerRole.AGENT_AS_BEFORE : WorkerRole.AGENT;
            case BAD_INPUT -> {
                if (role == WorkerRole.FORWARDER) {
                    yield WorkerRole.AGENT;
                }
                yield mayGoBack ? WorkerRole.AGENT_AS_BEFORE : WorkerRole.FORWARDER;
            }
            case DIED, HUNG -> {
                if (role == WorkerRole.FORWARDER) {
                    yield role;
                }
                // Clients have waited through the whole of a start that hung, and cannot wait for another.
                if (failures.add(System.nanoTime()) || (ending == Ending.HUNG && !serving)) {
                    cause = "it keeps failing";
                    yield WorkerRole.FORWARDER;
                }
                yield WorkerRole.AGENT;
            }
        };
    }

    private Process start(WorkerRole role) throws IOException {
        String options = role == WorkerRole.FORWARDER ? "" : System.getenv().getOrDefault(AGENT_OPTIONS_VARIABLE, "");
        ProcessBuilder builder = ChildJvm.running(
                Worker.class,
                Pattern.compile("\\S+")
                        .matcher(options)
                        .results()
                        .map(MatchResult::group)
                        .toList(),
                role.name(),
                configFile.toString());
        builder.environment().put(SupervisorClient.SOCKET_VARIABLE, socket.name());
        builder.environment().put(Worker.CAUSE_VARIABLE, cause.replace('\0', ' '));
        return builder.start();
    }

    private Ending watch(Process worker, WorkerRole role) throws IOException, InterruptedException {
        cue(worker);
        serving = false;
        long silentMillis = 0;
        long usedBeforeMillis = 0;
        boolean onDisk = false;
        while (!worker.waitFor(POLL_MILLIS, TimeUnit.MILLISECONDS)) {
            if (hasBeaten(worker.getInputStream())) {
                if (!serving) {
                    history.record("worker_serving", "pid", worker.pid(), "duty", dutyOf(role));
                    sockets.workerServes();
                    workerServes.run();
                }
                serving = true;
                everServed = true;
                silentMillis = 0;
                dismissStandby();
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
                } else if (verdict == HeartbeatWatch.Verdict.SUSPECT
                        && standby == null
                        && role != WorkerRole.FORWARDER) {
                    standby = start(WorkerRole.AGENT);
                }
            }
        }
        return switch (worker.exitValue()) {
            case 0 -> Ending.DRAINED;
            case Worker.BAD_INPUT -> Ending.BAD_INPUT;
            case ListenException.TRY_AGAIN -> Ending.NO_ADDRESS;
            default -> Ending.DIED;
        };
    }

    private void dismissStandby() {
        if (standby != null) {
            standby.destroyForcibly();
            standby = null;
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

    private static String dutyOf(WorkerRole role) {
        return role == WorkerRole.FORWARDER ? "forwarder" : "agent";
    }

    private static String nameOf(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
