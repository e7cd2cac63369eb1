package io.foreflow.common.model;

import io.foreflow.common.BadInputException;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows a topology file as hosts are added and retired. A file that is broken or would renumber hosts is ignored. */
public final class TopologyWatch implements AutoCloseable {
    private static final long PERIOD_SECONDS = 2;
    private static final Logger LOG = LoggerFactory.getLogger(TopologyWatch.class);

    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("topology", true));
    private final Path file;
    private volatile Topology current;
    private volatile String refusal = "";
    private List<Long> seen = List.of();

    public TopologyWatch(Path file, Topology first) {
        this.file = file;
        this.current = first;
    }

    /** The listener is called on a thread of its own, for each later topology. */
    public void start(Consumer<Topology> changed) {
        thread.scheduleWithFixedDelay(() -> look(changed), PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    public Topology current() {
        return current;
    }

    /** Why the file as it is now is being ignored, if it is. */
    public Optional<String> refusal() {
        return Optional.of(refusal).filter(text -> !text.isEmpty());
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    void look(Consumer<Topology> changed) {
        List<Long> stamp = List.of(file.toFile().lastModified(), file.toFile().length());
        if (stamp.equals(seen)) {
            return;
        }
        seen = stamp;
        try {
            Topology next = Topology.read(file);
            refusal = current.findConflictWith(next)
                    .map(conflict -> file + ": " + conflict)
                    .orElse("");
            if (refusal.isEmpty() && !next.equals(current)) {
                LOG.info(
                        "The topology now has {} hosts in service",
                        next.serving().count());
                current = next;
                changed.accept(next);
            }
        } catch (BadInputException e) {
            refusal = String.valueOf(e.getMessage());
        }
        refusal().ifPresent(cause -> LOG.error("Keeping the earlier topology: {}", cause));
    }
}
