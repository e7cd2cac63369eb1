package io.foreflow.agent.admin;

import io.foreflow.common.settings.Durations;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code foreflow drain}. */
@Command(
        name = "drain",
        description = {
            "Restart agents one at a time, each at a quiet moment, as after an upgrade.",
            "It skips agents that do not answer, and stops at one that comes back with a new problem, or not at all.",
            "It exits with 1 unless every agent restarted and no fetch was cut."
        })
public final class DrainCommand implements Callable<Integer> {
    private static final Duration RETURN_LIMIT = Duration.ofSeconds(30);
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
            description = "The pause between agents, for retries to finish (default: ${DEFAULT-VALUE}).")
    private Duration gap;

    private boolean anyCut;

    @Override
    public Integer call() throws InterruptedException {
        List<String> skipped = new ArrayList<>();
        try (StatusClient client = targets.newClient()) {
            Duration pause = Duration.ZERO;
            for (RemoteAgent agent : targets.resolve(client)) {
                if (agent.get("/api/status").join().isMissingNode()) {
                    agent.report(Reply.text(503, "no answer, so it is skipped"));
                    skipped.add(agent.name());
                    continue;
                }
                Thread.sleep(pause.toMillis());
                pause = gap;
                if (!agent.report(restart(agent))) {
                    return 1;
                }
            }
        }
        if (!skipped.isEmpty()) {
            System.err.println("foreflow: not restarted: " + String.join(", ", skipped));
        }
        return anyCut || !skipped.isEmpty() ? 1 : 0;
    }

    private Reply restart(RemoteAgent agent) throws InterruptedException {
        List<String> oldProblems = agent.problems().join();
        OptionalLong before = agent.incarnation();
        Reply reply = agent.post("/api/drain?limit=" + Durations.format(limit)).join();
        if (reply.code() != Reply.OK) {
            return reply;
        }
        long deadlineNanos = System.nanoTime() + limit.plus(RETURN_LIMIT).toNanos();
        int cut = 0;
        while (System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(POLL_MILLIS);
            cut = Math.max(cut, agent.cutConnections());
            anyCut |= cut > 0;
            OptionalLong now = agent.incarnation();
            if (now.isPresent() && !now.equals(before)) {
                List<String> problems = agent.problems().join();
                String outcome =
                        cut == 0 ? "restarted" : "restarted at the limit, which cut " + cut + " busy connection(s)";
                // A new problem is probably in what is being rolled out, and would strike the other hosts too.
                return Reply.text(
                        oldProblems.containsAll(problems) ? Reply.OK : 503,
                        outcome
                                + problems.stream()
                                        .map(problem -> ". " + problem)
                                        .collect(Collectors.joining()));
            }
        }
        return Reply.text(503, "did not come back; is it running under 'foreflow supervisor'?");
    }
}
