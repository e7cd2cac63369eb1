package io.foreflow.agent.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.agent.supervisor.BorrowedPorts;
import io.foreflow.common.settings.Durations;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code foreflow drain}. */
@Command(
        name = "drain",
        description = {
            "Restart agents one at a time, each at a quiet moment, as after an upgrade.",
            "It skips agents that do not answer, and stops at one whose successor cannot serve, or has a new problem.",
            "It exits with 1 unless every agent restarted and no fetch was cut."
        })
public final class DrainCommand implements Callable<Integer> {
    private static final Duration RETURN_LIMIT = Duration.ofSeconds(30);

    /** A little longer than a supervisor waits for a successor to load. */
    private static final Duration LOAD_LIMIT = Duration.ofSeconds(70);

    private static final Duration SECOND_TRY = Duration.ofSeconds(10);

    private static final long POLL_MILLIS = 100;

    @Mixin
    private Targets targets;

    @Option(
            names = "--limit",
            paramLabel = "TIME",
            defaultValue = "30s",
            description = "How long an agent waits for its fetches to end (default: ${DEFAULT-VALUE}).")
    private Duration limit;

    @Option(
            names = "--gap",
            paramLabel = "TIME",
            defaultValue = "10s",
            description =
                    "The pause after each of several agents, for retries to finish and problems to show (default: ${DEFAULT-VALUE}).")
    private Duration gap;

    private boolean mayHaveCut;

    /** What an agent was like before its drain. */
    private record Drained(RemoteAgent agent, HostHealth before) {
        /** A new problem is probably in what is being rolled out, and would strike the other hosts too. */
        boolean judge(String outcome, HostHealth now) {
            String problems = now.problems().isEmpty() ? "" : ". " + now.describe();
            return agent.report(Reply.text(isNoWorse(now) ? Reply.OK : 503, outcome + problems));
        }

        boolean isNoWorse(HostHealth now) {
            return before.problems().containsAll(now.problems());
        }

        /** An agent without a leader serves, and is healthy. But one that had a leader before probably lists the wrong controllers. */
        boolean isGuidedAgain(HostHealth first) throws InterruptedException {
            long deadlineNanos = System.nanoTime() + RETURN_LIMIT.toNanos();
            for (HostHealth now = first;
                    before.isGuided() && !now.isGuided();
                    now = agent.health().join()) {
                JsonNode controllers = agent.get("/api/controllers").join();
                if (controllers.isArray() && controllers.isEmpty()) {
                    return agent.report(
                            Reply.text(Reply.OK, "now works alone, since its settings list no controllers"));
                }
                if (System.nanoTime() - deadlineNanos >= 0) {
                    return agent.report(
                            Reply.text(503, "has had no leader since its restart; run 'foreflow doctor' on it"));
                }
                Thread.sleep(POLL_MILLIS);
            }
            return true;
        }

        /** Some problems take a while to show. */
        boolean isStillWellAfter(Duration gap) throws InterruptedException {
            Thread.sleep(gap.toMillis());
            HostHealth now = healthOf(agent);
            return isNoWorse(now) || judge("has failed since its restart", now);
        }
    }

    @Override
    public Integer call() throws InterruptedException {
        List<String> skipped = new ArrayList<>();
        try (StatusClient client = targets.newClient()) {
            List<RemoteAgent> agents = targets.resolve(client);
            for (RemoteAgent agent : agents) {
                HostHealth before = healthOf(agent);
                if (!before.isKnown()) {
                    agent.report(Reply.text(503, before.describe() + "; it is skipped"));
                    skipped.add(agent.name());
                    continue;
                }
                Drained drained = new Drained(agent, before);
                if (!restartWithPortsOpen(drained) || (agents.size() > 1 && !drained.isStillWellAfter(gap))) {
                    return 1;
                }
            }
        }
        if (!skipped.isEmpty()) {
            System.err.println("foreflow: not restarted: " + String.join(", ", skipped));
        }
        return mayHaveCut || !skipped.isEmpty() ? 1 : 0;
    }

    /** One late answer, as to a command that has just started on a busy host, should not leave a host out. */
    private static HostHealth healthOf(RemoteAgent agent) {
        HostHealth health = agent.health().join();
        return health.isKnown() ? health : agent.waiting(SECOND_TRY).health().join();
    }

    /** A supervisor of 32c34be holds no ports. Its own agent gives no version, and a later one says so. */
    private boolean restartWithPortsOpen(Drained drained) throws InterruptedException {
        boolean held = drained.agent
                .get("/api/ports")
                .join()
                .path("held")
                .asBoolean(drained.before.status().has("version"));
        Optional<BorrowedPorts> ports = held ? Optional.empty() : targets.borrowPortsOf(drained.agent);
        try {
            return restart(drained);
        } finally {
            ports.ifPresent(BorrowedPorts::close);
        }
    }

    private boolean restart(Drained drained) throws InterruptedException {
        RemoteAgent agent = drained.agent;
        Reply reply = agent.waiting(limit.plus(LOAD_LIMIT))
                .post("/api/drain?wait&limit=" + Durations.format(limit))
                .join();
        if (reply.code() != Reply.OK) {
            return agent.report(reply);
        }
        JsonNode outcome = RemoteAgent.parse(reply);
        if (!outcome.path("called_off").asText().isEmpty()) {
            return agent.report(Reply.text(
                    503, "stays as it is, since " + outcome.path("called_off").asText()));
        }
        // The release that is being upgraded from answers at once, and shows its count only as it leaves.
        boolean hasLeft = outcome.isObject();
        // An agent of 32c34be, which gives no version, keeps no count at all.
        boolean isCounted = hasLeft || drained.before.status().has("version");
        int cut = outcome.path("cut_connections").asInt();
        long deadlineNanos = System.nanoTime()
                + RETURN_LIMIT.plus(hasLeft ? Duration.ZERO : limit).toNanos();
        while (System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_MILLIS);
            CompletableFuture<HostHealth> asked = agent.health();
            if (!hasLeft) {
                cut = Math.max(
                        cut, agent.get("/api/cut").join().path("connections").asInt());
            }
            mayHaveCut |= cut > 0 || !isCounted;
            HostHealth now = asked.join();
            if (now.status().path("linked").asBoolean() && now.incarnation() != drained.before.incarnation()) {
                // The first answers may have come from different agents.
                HostHealth again = healthOf(agent);
                String said = describe(cut, drained.before, now)
                        + (isCounted ? "" : "; the old agent keeps no count, and may have cut fetches");
                return drained.judge(said, again) && drained.isGuidedAgain(again);
            }
        }
        return agent.report(Reply.text(503, "did not come back; is it running under 'foreflow supervisor'?"));
    }

    private static String describe(int cut, HostHealth before, HostHealth now) {
        String version = now.status().path("version").asText();
        boolean isNew = !version.isEmpty()
                && !version.equals(before.status().path("version").asText());
        return "restarted"
                + (isNew ? " with version " + version : "")
                + (cut == 0 ? "" : " at the limit, which cut " + cut + " busy connection(s)");
    }
}
