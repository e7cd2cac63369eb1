package io.foreflow.controller.watch;

import io.foreflow.common.model.Topology;
import io.foreflow.common.status.Traffic;
import io.foreflow.common.status.Waits;
import io.foreflow.wire.AgentReport;
import java.util.List;

/**
 * One agent, as it last described itself. Counts are since it started.
 *
 * @param mode empty if this leader has had no report from it
 * @param trial the only applications that the mode applies to, or empty for all
 * @param problem why its {@code /health} fails, or empty
 * @param certificateExpiry in seconds since 1970, or 0 without TLS
 * @param holdLongestS the longest that a request has been held in about the last minute
 * @param readAheadUsedBytes of fetches that were served from what had been read ahead
 * @param disks empty while it is not connected
 */
public record AgentView(
        int host,
        String name,
        int rack,
        boolean connected,
        String mode,
        List<String> trial,
        String version,
        String problem,
        long certificateExpiry,
        int heldRequests,
        double holdLongestS,
        Traffic traffic,
        Waits waits,
        long readAheadBytes,
        long readAheadUsedBytes,
        long readAheadWastedBytes,
        List<Disk> disks) {

    /**
     * One of its disks.
     *
     * @param bytesPerSecond 0 if it has not been measured
     * @param seeks whether it behaves like a spinning disk
     * @param reads contiguous ones, for fetches or ahead of them
     * @param idleWithWorkS how long it has read nothing while fetches waited for it
     */
    public record Disk(
            int streams,
            int waiting,
            long bytesPerSecond,
            long remainingBytes,
            boolean seeks,
            long reads,
            long readBytes,
            double idleWithWorkS) {
        int fetches() {
            return streams + waiting;
        }
    }

    static AgentView of(int number, Topology.Host host, boolean connected, AgentReport report) {
        return new AgentView(
                number,
                host.name(),
                host.rack(),
                connected,
                report.getMode(),
                List.copyOf(report.getTrialList()),
                report.getVersion(),
                connected ? report.getProblem() : "",
                report.getCertificateExpiry(),
                connected ? report.getHeldRequests() : 0,
                connected ? report.getHoldLongestMillis() / 1e3 : 0,
                Traffic.of(report.getTraffic()),
                Waits.of(report.getWaits()),
                report.getReadAheadBytes(),
                report.getReadAheadUsedBytes(),
                report.getReadAheadWastedBytes(),
                report.getDisksList().stream()
                        .filter(disk -> connected)
                        .map(disk -> new Disk(
                                disk.getStreams(),
                                disk.getWaiting(),
                                disk.getBytesPerSecond(),
                                disk.getRemainingBytes(),
                                disk.getSeeks(),
                                disk.getReads(),
                                disk.getReadBytes(),
                                disk.getIdleWithWorkMillis() / 1e3))
                        .toList());
    }
}
