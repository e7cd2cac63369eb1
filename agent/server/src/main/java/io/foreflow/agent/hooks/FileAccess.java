package io.foreflow.agent.hooks;

import io.foreflow.agent.frameworks.Adapter;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Whether the agent runs as a user who can read the shuffle files. What it meets on the disks counts for more than users' numbers. */
public final class FileAccess {
    /** Fewer samples in a row could be of requests for a shuffle that has just been deleted. */
    private static final int BLIND_SAMPLES = 3;

    private final AgentUser user;
    private final Supplier<List<HookStatus.Server>> servers;
    private volatile boolean hasReadAnOutput;
    private volatile Optional<String> whyNotFound = Optional.empty();
    private long unresolvedBlocks;
    private int blindSamples;

    public FileAccess(AgentUser user, Supplier<List<HookStatus.Server>> servers) {
        this.user = user;
        this.servers = servers;
    }

    public void sampled(Adapter.Sight sight) {
        if (sight.outputs() > 0) {
            hasReadAnOutput = true;
            blindSamples = 0;
            whyNotFound = Optional.empty();
        } else if (sight.unresolvedBlocks() > unresolvedBlocks) {
            whyNotFound = user.problemWith(servers.get().stream());
            if (++blindSamples >= BLIND_SAMPLES) {
                hasReadAnOutput = false;
            }
        }
        unresolvedBlocks = sight.unresolvedBlocks();
    }

    /** A job can hide its files or name false ones, so nothing counts while any job's are read. Safe from any thread. */
    public Optional<String> problem() {
        return hasReadAnOutput
                ? Optional.empty()
                : user.problemWith(servers.get().stream()
                                .filter(server -> server.trusted() && !user.isInGroupOf(server.pid())))
                        .or(() -> whyNotFound);
    }
}
