package io.foreflow.agent.supervisor;

import io.foreflow.agent.server.Agent;
import io.foreflow.agent.server.FallbackForwarder;
import io.foreflow.agent.server.HostClaim;
import io.foreflow.agent.server.HostService;
import io.foreflow.agent.server.HostSettings;
import io.foreflow.agent.server.Problems;
import io.foreflow.common.BadInputException;
import io.foreflow.common.Spool;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The process that a {@link Supervisor} starts. It serves nothing until a byte comes on standard input, and ends when that
 * input does, so that it never outlives its supervisor and keeps the ports from the next. It writes a byte to standard
 * output each time that its event loop answers.
 */
public final class Worker {
    static final int BAD_INPUT = 2;
    /** Why this worker is not an ordinary agent. */
    static final String CAUSE_VARIABLE = "FOREFLOW_FALLBACK_CAUSE";

    static final long BEAT_MILLIS = 100;
    /** No text that the JVM itself prints has this byte. */
    static final int BEAT = 0;

    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

    private Worker() {}

    /** Takes a {@link WorkerRole} and the agent's settings file. */
    public static void main(String[] args) {
        Spool.installForLog();
        SupervisorClient supervisor = new SupervisorClient();
        try {
            work(WorkerRole.valueOf(args[0]), Path.of(args[1]), supervisor);
            System.exit(0);
        } catch (BadInputException e) {
            System.err.println("foreflow: " + e.getMessage());
            supervisor.refused(String.valueOf(e.getMessage()));
            System.exit(e.exitStatus());
        } catch (RuntimeException | Error e) {
            LOG.error("Failed", e);
            System.exit(1);
        }
    }

    private static void work(WorkerRole role, Path file, SupervisorClient supervisor) {
        Problems problems = new Problems();
        HostSettings settings = role == WorkerRole.AGENT
                ? HostSettings.read(file).withFramework()
                : problems.tolerate("The last settings that worked are of no use", supervisor::lastSettings)
                        .flatMap(last -> last)
                        .orElseGet(() -> HostSettings.read(file));
        HostService service =
                role == WorkerRole.FORWARDER ? new FallbackForwarder(settings, problems) : new Agent(settings);
        awaitCue();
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
        service.start(supervisor, problems);
        if (role == WorkerRole.AGENT) {
            supervisor.worked(settings);
        } else {
            problems.list().forEach(LOG::error);
        }
        runInBackground("heartbeat", () -> beatFor(service.loop()));
        service.stopped().join();
    }

    /** The loop itself never writes, since the pipe of a paused supervisor fills. */
    private static void beatFor(EventLoop loop) {
        while (true) {
            System.out.write(BEAT);
            System.out.flush();
            loop.schedule(() -> {}, BEAT_MILLIS, TimeUnit.MILLISECONDS).syncUninterruptibly();
        }
    }

    private static void runInBackground(String name, Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        thread.start();
    }

    private static void awaitCue() {
        readOrExit();
        runInBackground("supervisor-watch", Worker::readOrExit);
    }

    private static void readOrExit() {
        try {
            if (System.in.read() >= 0) {
                return;
            }
        } catch (IOException e) {
            LOG.debug("Lost the supervisor: {}", e.toString());
        }
        System.exit(0);
    }
}
