package io.foreflow.agent.session;

import io.foreflow.agent.scheduler.DiskStatus;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.common.model.MapOutput;
import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;

/** Says for the log why the host's oldest fetch still waits. Totals cannot tell that once the night is over. */
final class LongWaits {
    /** A fetch is named once it is this old, and no two lines are closer together. */
    private static final long LONG_NANOS = 10_000_000_000L;

    private static final long LOOK_NANOS = 1_000_000_000L;

    private final HostScheduler scheduler;
    private long nextLookNanos;

    LongWaits(HostScheduler scheduler, long nowNanos) {
        this.scheduler = scheduler;
        nextLookNanos = nowNanos;
    }

    Optional<String> look(Collection<ServedConnection> connections, long nowNanos) {
        if (nowNanos - nextLookNanos < 0) {
            return Optional.empty();
        }
        Optional<String> line = connections.stream()
                .flatMap(ServedConnection::firstFetches)
                .filter(fetch -> nowNanos - fetch.arrivalNanos >= LONG_NANOS)
                .min(Comparator.comparingLong(fetch -> fetch.arrivalNanos - nowNanos))
                .map(fetch -> describe(fetch, nowNanos));
        nextLookNanos = nowNanos + (line.isPresent() ? LONG_NANOS : LOOK_NANOS);
        return line;
    }

    private String describe(ServedFetch fetch, long nowNanos) {
        MapOutput output = fetch.block().output();
        Optional<DiskStatus> disk = scheduler.disks().stream()
                .filter(status -> status.disk() == output.disk())
                .findAny();
        return String.format(
                Locale.ROOT,
                "A fetch has waited %d s: %d kB of partition %d of %s, for host %d. %s. Its disk %d reads %d MB/s, has %d"
                        + " fetches waiting and %d MB unfetched. The agent has %d MB in memory",
                (nowNanos - fetch.arrivalNanos) / 1_000_000_000,
                fetch.block().sizeBytes() / 1000,
                fetch.block().firstPartition(),
                output.shuffle().name(),
                fetch.destination(),
                fetch.explain(),
                output.disk(),
                disk.map(DiskStatus::bytesPerSecond).orElse(0L) / 1_000_000,
                disk.map(DiskStatus::waiting).orElse(0),
                disk.map(DiskStatus::remainingBytes).orElse(0L) / 1_000_000,
                scheduler.cachedBytes() / 1_000_000);
    }
}
