package io.foreflow.agent.admin;

import io.foreflow.agent.Mode;
import io.foreflow.core.BadInputException;
import io.foreflow.core.settings.Scalars;
import io.foreflow.core.status.Reply;
import io.foreflow.core.status.StatusClient;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code foreflow mode}. */
@Command(name = "mode", description = "Make running agents act, only observe, or pass everything through.")
public final class ModeCommand implements Callable<Integer> {
    /** Handshakes share one thread, and each request has only a few seconds. */
    private static final int AT_ONCE = 100;

    @Parameters(paramLabel = "MODE", description = "active, observe or pass-through.")
    private String mode;

    @Mixin
    private Targets targets;

    @Override
    public Integer call() {
        String uri = "/api/mode?mode=" + Scalars.format(parseMode());
        boolean allSet = true;
        try (StatusClient client = targets.newClient()) {
            List<RemoteAgent> agents = targets.resolve(client);
            for (int first = 0; first < agents.size(); first += AT_ONCE) {
                List<RemoteAgent> batch = agents.subList(first, Math.min(agents.size(), first + AT_ONCE));
                List<CompletableFuture<Reply>> replies =
                        batch.stream().map(agent -> agent.post(uri)).toList();
                for (int i = 0; i < batch.size(); i++) {
                    allSet &= batch.get(i).report(replies.get(i).join());
                }
            }
        }
        return allSet ? 0 : 1;
    }

    private Object parseMode() {
        try {
            return Scalars.parse(Mode.class, mode);
        } catch (IllegalArgumentException e) {
            throw new BadInputException("MODE: " + e.getMessage(), e);
        }
    }
}
