package io.foreflow.agent.supervisor;

import io.foreflow.agent.proxy.GatewayConfig;
import io.foreflow.common.history.History;
import io.foreflow.common.net.ListenException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a host's data path alive. It holds the listening sockets and replaces a dead or hung agent. If the agent cannot
 * run, it goes back to the last settings that worked, and failing that forwards plainly. The sockets outlive the supervisor
 * too, in its worker and in systemd, and the next supervisor takes them from there.
 */
final class Supervisor {
    /** JVM options for the agent alone. */
    static final String AGENT_OPTIONS_VARIABLE = "FOREFLOW_AGENT_OPTS";

    private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);

    private static final long PAUSE_MILLIS = 2000;

    private enum Ending {
        DRAINED,
        BAD_INPUT,
        /** One of its addresses is not this machine's, or not yet. */
        NO_ADDRESS,
        DIED,
        HUNG,
        /** It was adopted, so its exit status is not known. */
        RETIRED
    }

    private final Path configFile;
    private final LastSettings last;
    private final History history;
    private final Runnable workerServes;
    private final Failures failures = new Failures();
    private final HeldSockets sockets;
    private final SupervisorSocket socket;
    private final Handover handover;
    private final Standby standby;
    /** Why the next worker is not an ordinary agent. */
    private volatile String cause = "";

    /** The worker that serves, or is about to. Guarded by this, as is {@link #stopping}. */
    private @Nullable WorkerProcess current;

    private boolean stopping;
    private boolean serving;
    private boolean everServed;

    /** How the supervisor was asked to run. */
    record Options(Path configFile, GatewayConfig gateway, boolean warmStandby) {}

    /** Takes over whatever an earlier supervisor has left, and binds the other ports. */
    Supervisor(Options options, HeldSockets sockets, LastSettings last, History history, Runnable workerServes) {
        this.configFile = options.configFile;
        this.sockets = sockets;
        this.last = last;
        this.history = history;
        this.workerServes = workerServes;
        this.handover = new Handover(configFile, options.gateway);
        DescriptorStore.inherited().forEach(sockets::inherit);
        takeOver();
        sockets.reserve(options.gateway.addresses());
        this.socket = new SupervisorSocket(sockets, last, reason -> cause = reason);
        this.standby = new Standby(
                () -> start(WorkerRole.AGENT),
                options.warmStandby && agentOptions().stream().allMatch(ChildJvm::mayShare));
    }

    /** Returns an exit status only if nothing has ever served, and not even forwarding is possible. */
    int run() throws IOException, InterruptedException {
        try (sockets;
                socket) {
            for (WorkerRole role = WorkerRole.AGENT; ; ) {
                WorkerProcess worker = nextWorker(role);
                Ending ending = runWorker(worker, role);
                if (!everServed && takeOver()) {
                    // The ports were offered too late for the first look.
                    continue;
                } else if (ending == Ending.BAD_INPUT && role == WorkerRole.FORWARDER && !everServed) {
                    return Worker.BAD_INPUT;
                }
                WorkerRole next = after(role, ending);
                if (!serving && next.compareTo(role) <= 0 && (ending != Ending.DIED || role == WorkerRole.FORWARDER)) {
                    Thread.sleep(PAUSE_MILLIS);
                }
                role = next;
            }
        } finally {
            standby.dismiss();
        }
    }

    /** This process is about to end on purpose, so its worker should not wait for ever for the next. Safe from any thread. */
    synchronized void stopping() {
        stopping = true;
        if (current != null) {
            current.order(Order.STOPPING);
        }
    }

    /** Returns whether an earlier supervisor had left anything. */
    private synchronized boolean takeOver() {
        current = handover.adopt(sockets::inherit).orElse(null);
        if (current != null) {
            LOG.info("Took over process {} and its ports from an earlier supervisor", current.pid());
            current.order(Order.RETIRE);
        }
        return handover.takeFromSpare(sockets::inherit) || current != null;
    }

    private synchronized WorkerProcess nextWorker(WorkerRole role) throws IOException, InterruptedException {
        while (stopping) {
            wait();
        }
        if (current == null) {
            if (role != WorkerRole.AGENT) {
                standby.dismiss();
            }
            Optional<WorkerProcess> prepared = standby.take();
            current = prepared.isPresent() ? prepared.get() : start(role);
            current.order(Order.START);
        }
        return current;
    }

    private Ending runWorker(WorkerProcess worker, WorkerRole role) throws IOException, InterruptedException {
        Ending ending;
        try {
            ending = watch(worker, role);
        } finally {
            worker.kill();
            while (!worker.awaitEnd(1)) {
                LOG.trace("Process {} is still ending", worker.pid());
            }
            sockets.workerEnded();
            synchronized (this) {
                current = null;
            }
        }
        history.record("worker_ended", "pid", worker.pid(), "cause", nameOf(ending));
        LOG.warn("The {} (process {}) ended: {}", dutyOf(role), worker.pid(), nameOf(ending));
        return ending;
    }

    private WorkerRole after(WorkerRole role, Ending ending) {
        boolean mayGoBack = role == WorkerRole.AGENT && !last.text().isEmpty();
        return switch (ending) {
            case DRAINED, RETIRED -> WorkerRole.AGENT;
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

    private WorkerProcess start(WorkerRole role) throws IOException {
        ProcessBuilder builder = ChildJvm.running(
                Worker.class,
                role == WorkerRole.FORWARDER ? List.of() : agentOptions(),
                role.name(),
                configFile.toString());
        builder.environment().put(SupervisorClient.SOCKET_VARIABLE, socket.name());
        builder.environment().put(Worker.CAUSE_VARIABLE, cause.replace('\0', ' '));
        return WorkerProcess.start(builder);
    }

    private static List<String> agentOptions() {
        return Pattern.compile("\\S+")
                .matcher(System.getenv().getOrDefault(AGENT_OPTIONS_VARIABLE, ""))
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private Ending watch(WorkerProcess worker, WorkerRole role) throws IOException, InterruptedException {
        serving = false;
        if (worker.isAdopted()) {
            beganServing(worker, role);
        }
        HeartbeatWatch heartbeat = new HeartbeatWatch(worker);
        boolean draining = false;
        while (!worker.awaitEnd(HeartbeatWatch.POLL_MILLIS)) {
            if (worker.hasSent(Signal.NEEDS_SUCCESSOR)) {
                if (!draining) {
                    draining = true;
                    standby.renew();
                } else if (standby.isSettled()) {
                    worker.order(Order.MAY_LEAVE);
                }
            }
            if (worker.hasSent(Signal.BEAT)) {
                heartbeat.beaten();
                if (!serving) {
                    sockets.workerServes();
                    beganServing(worker, role);
                }
                if (!draining && role != WorkerRole.FORWARDER) {
                    standby.review(System.nanoTime());
                }
                continue;
            }
            HeartbeatWatch.Verdict verdict = heartbeat.missed(serving);
            if (verdict == HeartbeatWatch.Verdict.HUNG) {
                return Ending.HUNG;
            } else if (verdict == HeartbeatWatch.Verdict.SUSPECT && role != WorkerRole.FORWARDER) {
                standby.start();
            }
        }
        OptionalInt status = worker.exitStatus();
        if (status.isEmpty()) {
            return Ending.RETIRED;
        }
        return switch (status.getAsInt()) {
            case 0 -> Ending.DRAINED;
            case Worker.BAD_INPUT -> Ending.BAD_INPUT;
            case ListenException.TRY_AGAIN -> Ending.NO_ADDRESS;
            default -> Ending.DIED;
        };
    }

    private void beganServing(WorkerProcess worker, WorkerRole role) {
        history.record("worker_serving", "pid", worker.pid(), "duty", dutyOf(role));
        workerServes.run();
        serving = true;
        everServed = true;
    }

    private static String dutyOf(WorkerRole role) {
        return role == WorkerRole.FORWARDER ? "forwarder" : "agent";
    }

    private static String nameOf(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
