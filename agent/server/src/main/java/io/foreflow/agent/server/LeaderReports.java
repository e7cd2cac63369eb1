package io.foreflow.agent.server;

import io.foreflow.agent.disks.DiskFaults;
import io.foreflow.agent.disks.DiskHealth;
import io.foreflow.agent.measure.AccountArchive;
import io.foreflow.agent.measure.FetchMeter;
import io.foreflow.agent.scheduler.DiskStatus;
import io.foreflow.agent.steering.DiskAdviser;
import io.foreflow.common.model.Topology;
import io.foreflow.common.plan.Reports;
import io.foreflow.protocol.Protocol;
import io.foreflow.wire.AgentReport;
import io.foreflow.wire.DiskReport;
import io.foreflow.wire.Observation;
import io.foreflow.wire.ShuffleReport;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;

/** Tells the leader how this agent is and what it has measured. An agent to which nothing happens sends nothing. */
final class LeaderReports {
    /** For each second that a report covers. After a change of leader, every agent has all its shuffles to tell again. */
    private static final int SHUFFLES_MAX = 64;

    /** Of a disk's cost. Finer figures would only make a quiet host report more often. */
    private static final MathContext TWO_DIGITS = new MathContext(2);

    private final FetchMeter meter;
    private final AccountArchive archive;
    private final DiskFaults faults;
    private final Reports reports;
    private int periodSeconds;
    private long seconds;
    private int toldFaultChanges;
    private AgentReport told = AgentReport.getDefaultInstance();

    LeaderReports(FetchMeter meter, AccountArchive archive, DiskFaults faults, Reports reports, Topology topology) {
        this.archive = archive;
        this.faults = faults;
        this.meter = meter;
        this.reports = reports;
        follow(topology);
    }

    void follow(Topology topology) {
        periodSeconds = Protocol.pageReportSeconds(topology.hosts().size());
    }

    /** A session has begun, perhaps under a leader that has heard nothing. */
    void resumed() {
        told = AgentReport.getDefaultInstance();
        meter.reportAllAgain();
        archive.reportAllAgain();
    }

    /**
     * Call it about once a second while the agent has a lease, with the sample that the status was made from.
     *
     * @param losses what the agent is doing without, or empty
     */
    void send(AgentReport sample, AgentStatus status, String losses, boolean filesUnreadable, long nowNanos) {
        // Each agent has a phase of its own, since all join a new leader in the same second.
        if (Math.floorMod(++seconds + status.incarnation(), periodSeconds) != 0
                && toldFaultChanges == faults.changes()) {
            return;
        }
        AgentReport.Builder builder = sample.toBuilder()
                .setIncarnation(status.incarnation())
                .setVersion(status.version())
                .setMode(status.mode())
                .addAllTrial(status.trial())
                .setProblem(status.problem().isEmpty() ? losses : status.problem())
                .setFilesUnreadable(filesUnreadable)
                .setCertificateExpiry(status.certificateExpiry())
                .setHeldRequests(status.heldRequests())
                .setReadAheadBytes(status.cache().readBytes())
                .setReadAheadUsedBytes(status.cache().usedBytes())
                .setReadAheadWastedBytes(status.cache().wastedBytes());
        status.diskHealth().forEach(disk -> builder.addDisks(describe(disk, status.steering())));
        for (DiskStatus disk : status.disks()) {
            builder.getDisksBuilder(disk.disk())
                    .setStreams(disk.streams())
                    .setWaiting(disk.waiting())
                    .setRemainingBytes(disk.remainingBytes())
                    .setReads(disk.reads())
                    .setReadBytes(disk.readBytes())
                    .setIdleWithWorkMillis(disk.idleWithWorkNanos() / 1_000_000);
        }
        AgentReport report = builder.build();
        List<ShuffleReport> shuffles = meter.takeUnreported(SHUFFLES_MAX * periodSeconds, nowNanos);
        List<ShuffleReport> inherited = archive.takeUnreported(SHUFFLES_MAX * periodSeconds, nowNanos);
        if (!report.equals(told)
                || toldFaultChanges != faults.changes()
                || !shuffles.isEmpty()
                || !inherited.isEmpty()) {
            told = report;
            toldFaultChanges = faults.changes();
            archive.forgottenAgeMillis(nowNanos).ifPresent(builder::setForgottenAgeMillis);
            reports.observed(Observation.newBuilder()
                    .setReport(builder.addAllShuffles(shuffles)
                            .addAllInherited(inherited)
                            .addAllDiskFaults(faults.report(nowNanos))
                            .addAllRestartAgeMillis(archive.restartAgesMillis(nowNanos))
                            .setKnownAgeMillis(archive.knownAgeMillis(nowNanos)))
                    .build());
        }
    }

    private static DiskReport.Builder describe(DiskHealth disk, DiskAdviser.Status steering) {
        DiskReport.Builder report = DiskReport.newBuilder();
        steering.shareOf(disk).ifPresent(share -> report.setSharePercent((int) Math.round(100 * share)));
        return report.setAvoided(disk.avoided())
                .setBytesPerSecond(rounded((double) disk.bytesPerSecond()))
                .setSeekMicros((int) rounded(disk.seekS() * 1e6))
                .setQueueMillis((int) rounded(disk.queueS() * 1e3))
                .setSeeks(disk.seeks())
                .setTablesOnly(disk.tablesOnly())
                .setVerdict(disk.state().toWire());
    }

    private static long rounded(double value) {
        return new BigDecimal(value, TWO_DIGITS).longValue();
    }
}
