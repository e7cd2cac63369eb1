package io.foreflow.agent.server;

import io.foreflow.agent.frameworks.Adapter;
import io.foreflow.agent.scheduler.DiskStatus;
import io.foreflow.agent.scheduler.SchedulerCounts;
import io.foreflow.protocol.AgentClient;
import java.util.List;

/**
 * What {@code /api/status} answers.
 *
 * @param incarnation differs after each restart, when the counts begin again
 */
record AgentStatus(
        String mode,
        int host,
        long incarnation,
        boolean linked,
        int connections,
        int heldRequests,
        long servedBytes,
        long fetchesCompleted,
        long fetchesAbandoned,
        long readAheadBytes,
        long cachedBytes,
        long inTransitBytes,
        List<DiskStatus> disks,
        SchedulerCounts counts,
        Adapter.Sight sight,
        AgentClient.Status control) {}
