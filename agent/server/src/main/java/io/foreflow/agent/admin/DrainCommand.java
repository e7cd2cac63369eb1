package io.foreflow.agent.admin;

import io.foreflow.common.settings.Durations;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusClient;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code foreflow drain}. */
@Command(
        name = "drain",
        description = {
            "Restart agents one at a time, each at a quiet moment, as after an upgrade.",
            "It stops at the first agent that its supervisor does not bring back.",
            "It exits with 1 if any agent reached the limit and cut a fetch."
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
        try (StatusClient client = targets.newClient()) {
            List<RemoteAgent> agents = targets.resolve(client);
            for (int i = 0; i < agents.size(); i++) {
                Thread.sleep(i == 0 ? 0 : gap.toMillis());
                if (!agents.get(i).report(restart(agents.get(i)))) {
                    return 1;
                }
            }
        }
        return anyCut ? 1 : 0;
    }

    private Reply restart(RemoteAgent agent) throws InterruptedException {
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
                return Reply.text(
                        Reply.OK,
                        cut == 0 ? "restarted" : "restarted at the limit, which cut " + cut + " busy connection(s)");
            }
        }
        return Reply.text(503, "did not come back; is it running under 'foreflow supervisor'?");
    }
}
