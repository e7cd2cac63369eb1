package io.foreflow.agent.server;

import io.foreflow.agent.scheduler.UnboundOutput;
import io.foreflow.common.DiskAccess;
import io.foreflow.common.DurableFile;
import io.foreflow.common.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the transfers that have no destination over a restart by which the agent takes another number. Both calls block, and
 * give up on a disk that hangs.
 */
record Handover(StateDirectory state) {
    private static final int LEAVE_SECONDS = 10;

    /** A restart takes seconds. Later, reducers may have read the blocks while no agent saw it. */
    private static final Duration AGE_MAX = Duration.ofMinutes(2);

    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);

    void leave(Future<List<UnboundOutput>> outputs) {
        try {
            DiskAccess.within(LEAVE_SECONDS, () -> {
                DurableFile.write(file(), Json.MAPPER.writeValueAsBytes(outputs.get()));
                return file();
            });
        } catch (IOException e) {
            LOG.warn("Cannot leave this host's transfers to its next agent: {}", e.toString());
        }
    }

    /** Only once, since reducers will have read them by a later start. */
    List<UnboundOutput> take() {
        try {
            return DiskAccess.within(1, () -> Files.exists(file())) ? DiskAccess.inTime(this::consume) : List.of();
        } catch (IOException e) {
            LOG.warn("Cannot take over any transfers from {}: {}", file(), e.toString());
            return List.of();
        }
    }

    private List<UnboundOutput> consume() throws IOException {
        byte[] content = Files.readAllBytes(file());
        Duration age = Duration.between(Files.getLastModifiedTime(file()).toInstant(), Instant.now());
        Files.delete(file());
        return age.abs().compareTo(AGE_MAX) > 0
                ? List.of()
                : List.of(Json.MAPPER.readValue(content, UnboundOutput[].class));
    }

    private Path file() {
        return state.directory().resolve("handover.json");
    }
}
