package io.foreflow.controller.server;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.foreflow.controller.raft.ReplicaStatus;
import io.foreflow.controller.raft.ReplicatedLog;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a controller's {@code /api/status} says.
 *
 * @param role {@code leader}, {@code follower}, {@code candidate}, {@code recovering} or {@code failed}
 * @param leader the replica that last led, as far as this one knows
 * @param ready whether it has rehearsed, and leads and is in office, or follows a leader
 * @param awaited the replicas that a recovering one waits for
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record ControllerStatus(
        int id,
        String role,
        long term,
        @Nullable Integer leader,
        boolean ready,
        int agentsLeased,
        int switchesLeased,
        long liveTransfers,
        long lastIndex,
        long appliedIndex,
        long snapshotIndex,
        long storedBytes,
        long heapAfterGcBytes,
        List<Integer> awaited) {

    static ControllerStatus of(int id, Controller controller, ReplicatedLog log, boolean rehearsed) {
        ReplicaStatus replica = log.status();
        Controller.Leadership leadership = controller.leadership();
        Integer leader = log.leaderHint().stream().boxed().findFirst().orElse(null);
        boolean serving = replica.role() == ReplicaStatus.Role.FOLLOWER
                ? leader != null
                : replica.role() == ReplicaStatus.Role.LEADER && leadership.inOffice();
        return new ControllerStatus(
                id,
                replica.role().name().toLowerCase(Locale.ROOT),
                replica.term(),
                leader,
                rehearsed && serving,
                leadership.agentsLeased(),
                leadership.switchesLeased(),
                controller.ledger().size(),
                replica.lastIndex(),
                replica.appliedIndex(),
                replica.snapshotIndex(),
                replica.storedBytes(),
                measureHeap(),
                replica.awaited());
    }

    public boolean leads() {
        return ready && role.equals("leader");
    }

    private static long measureHeap() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .map(MemoryPoolMXBean::getCollectionUsage)
                .filter(Objects::nonNull)
                .mapToLong(MemoryUsage::getUsed)
                .sum();
    }
}
