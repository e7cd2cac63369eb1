package io.foreflow.agent.hooks;

import io.foreflow.agent.frameworks.Adapter;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Whether the agent runs as a user who can read the shuffle files. What it meets on the disks counts for more than users' numbers. */
public final class FileAccess {
    private final AgentUser user;
    private final Supplier<List<HookStatus.Server>> servers;
    private volatile boolean hasReadAnOutput;
    private volatile Optional<String> whyNotFound = Optional.empty();

    public FileAccess(AgentUser user, Supplier<List<HookStatus.Server>> servers) {
        this.user = user;
        this.servers = servers;
    }

    public void sampled(Adapter.Sight sight) {
        if (sight.outputs() > 0) {
            hasReadAnOutput = true;
        } else if (sight.unresolvedBlocks() > 0 && whyNotFound.isEmpty()) {
            whyNotFound = user.problemWith(servers.get().stream());
        }
    }

    /** A job can hide its files or name false ones, so nothing counts once any job's have been read. Safe from any thread. */
    public Optional<String> problem() {
        return hasReadAnOutput
                ? Optional.empty()
                : user.problemWith(servers.get().stream()
                                .filter(server -> server.trusted() && !user.isInGroupOf(server.pid())))
                        .or(() -> whyNotFound);
    }
}
