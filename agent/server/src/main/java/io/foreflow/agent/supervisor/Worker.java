package io.foreflow.agent.supervisor;

import io.foreflow.agent.server.Agent;
import io.foreflow.agent.server.FallbackForwarder;
import io.foreflow.agent.server.HostClaim;
import io.foreflow.agent.server.HostService;
import io.foreflow.agent.server.HostSettings;
import io.foreflow.agent.server.Problems;
import io.foreflow.common.BadInputException;
import io.foreflow.common.Spool;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The process that a {@link Supervisor} starts. It loads what it can, and serves once its {@link Lifeline} says so. */
public final class Worker {
    static final int BAD_INPUT = 2;
    /** Why this worker is not an ordinary agent. */
    static final String CAUSE_VARIABLE = "FOREFLOW_FALLBACK_CAUSE";

    /** How long SIGTERM waits for a loop that may be hung. */
    private static final long END_SECONDS = 2;

    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

    private final SupervisorClient supervisor = new SupervisorClient();
    private final Lifeline lifeline = new Lifeline();
    private final Problems problems = new Problems();
    private final WorkerRole role;
    private final Path file;

    private Worker(WorkerRole role, Path file) {
        this.role = role;
        this.file = file;
    }

    /** Takes a {@link WorkerRole} and the agent's settings file. */
    public static void main(String[] args) {
        Spool.installForLog();
        Worker worker = new Worker(WorkerRole.valueOf(args[0]), Path.of(args[1]));
        try {
            worker.work();
            System.exit(0);
        } catch (BadInputException e) {
            System.err.println("foreflow: " + e.getMessage());
            worker.supervisor.refused(String.valueOf(e.getMessage()));
            System.exit(e.exitStatus());
        } catch (RuntimeException | Error e) {
            LOG.error("Failed", e);
            System.exit(1);
        }
    }

    private void work() {
        HostSettings prepared = readSettings();
        supervisor.holdPorts(prepared.agent().gateway());
        HostService service = serviceFor(prepared);
        boolean wanted = lifeline.awaitStart(() -> {
            service.warmUp();
            // The first comparison of records takes 40 ms.
            LOG.debug("Settings are unchanged so far: {}", readSettings().equals(prepared));
        });
        if (wanted) {
            // A standby may have waited for days.
            HostSettings settings = readSettings();
            serve(settings.equals(prepared) ? service : serviceFor(settings), settings);
        } else {
            new Handover(file, prepared.agent().gateway()).offerAsSpare(supervisor.sockets());
        }
    }

    private HostSettings readSettings() {
        return role == WorkerRole.AGENT
                ? HostSettings.read(file).withFramework()
                : problems.tolerate("The last settings that worked are of no use", supervisor::lastSettings)
                        .flatMap(last -> last)
                        .orElseGet(() -> HostSettings.read(file));
    }

    private HostService serviceFor(HostSettings settings) {
        return role == WorkerRole.FORWARDER ? new FallbackForwarder(settings, problems) : new Agent(settings);
    }

    private void serve(HostService service, HostSettings settings) {
        if (role != WorkerRole.AGENT) {
            problems.watch(
                    role == WorkerRole.FORWARDER
                            ? "Traffic is only forwarded, since the agent cannot run"
                            : "The agent runs with the last settings that worked",
                    () -> Optional.of(System.getenv().getOrDefault(CAUSE_VARIABLE, "")));
        }
        if (role != WorkerRole.FORWARDER) {
            HostClaim.take(settings.agent());
        }
        lifeline.govern(service.drain(), problems);
        service.start(supervisor, problems);
        supervisor.releaseUnused();
        if (role == WorkerRole.AGENT) {
            supervisor.worked(settings);
        } else {
            problems.list().forEach(LOG::error);
        }
        runInBackground("heartbeat", () -> lifeline.beatFor(service.loop()));
        runInBackground("supervisor-watch", () -> {
            Handover handover = new Handover(file, settings.agent().gateway());
            lifeline.obey(service.drain(), () -> handover.offerAsOrphan(supervisor.sockets()), handover::withdraw);
            lifeline.end(service.drain());
        });
        Runtime.getRuntime().addShutdownHook(new Thread(() -> end(service)));
        service.stopped().join();
    }

    private void end(HostService service) {
        lifeline.end(service.drain());
        service.stopped()
                .exceptionally(failure -> null)
                .completeOnTimeout(null, END_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    private static void runInBackground(String name, Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        thread.start();
    }
}
