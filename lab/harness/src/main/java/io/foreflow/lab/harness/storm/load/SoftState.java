package io.foreflow.lab.harness.storm.load;

import io.foreflow.common.plan.Reports;
import io.foreflow.lab.harness.storm.workload.Night;
import io.foreflow.lab.harness.storm.workload.Storm;
import io.foreflow.protocol.Protocol;
import io.foreflow.wire.AgentReport;
import io.foreflow.wire.Demand;
import io.foreflow.wire.DiskState;
import io.foreflow.wire.Observation;
import io.foreflow.wire.ShuffleReport;
import io.foreflow.wire.TrafficCounts;
import io.foreflow.wire.WaitTimes;
import java.util.Arrays;
import java.util.SplittableRandom;

/** What a played host keeps telling the leader during a night: its shrinking demand, its disks, and its report for people. */
final class SoftState {
    /** A host that sends 250 MB/s reports its demand about four times a second. */
    static final int TURNS_PER_SECOND = 4;

    /** The most that an agent reports for each second. */
    private static final int REPORTED_SHUFFLES_MAX = 64;

    private static final double HELD_MEDIAN_BYTES = 2e9;
    private static final long DISK_BYTES_PER_SECOND = 150_000_000;
    private static final int GANG_WIDTH = 8;

    private final Night night;
    private final Reports reports;
    private final SplittableRandom random;
    private final int[] shuffles;
    private final long[] remainingBytes;
    private final int turnsPerReport;
    private long turns;

    SoftState(Night night, int[] shuffles, Reports reports, SplittableRandom random) {
        this.night = night;
        this.shuffles = shuffles;
        this.reports = reports;
        this.random = random;
        this.remainingBytes = new long[shuffles.length];
        Arrays.setAll(remainingBytes, held -> (long) (HELD_MEDIAN_BYTES * Math.exp(random.nextGaussian())));
        this.turnsPerReport = TURNS_PER_SECOND * Protocol.pageReportSeconds(night.hosts());
        this.turns = random.nextInt(turnsPerReport);
    }

    Observation.Builder allDemand() {
        Observation.Builder observation = Observation.newBuilder();
        for (int held = 0; held < shuffles.length; held++) {
            observation.addDemands(demand(held).setName(nameOf(held)));
        }
        return observation;
    }

    void withdraw() {
        Arrays.fill(remainingBytes, 0);
        reports.observed(allDemand().build());
    }

    void takeTurn() {
        if (shuffles.length > 0) {
            int held = random.nextInt(shuffles.length);
            // It never reaches 0, so the host stays a holder for the whole run.
            remainingBytes[held] -= remainingBytes[held] / 32;
            reports.observed(Observation.newBuilder().addDemands(demand(held)).build());
        }
        if (++turns % TURNS_PER_SECOND == 0) {
            reports.observed(disks());
        }
        if (turns % turnsPerReport == 0) {
            reports.observed(Observation.newBuilder().setReport(report()).build());
        }
    }

    private Demand.Builder demand(int held) {
        Demand.Builder demand = Demand.newBuilder()
                .setShuffle(night.shuffle(shuffles[held]).key())
                .setGangWidth(GANG_WIDTH);
        for (int disk = 0; disk < Storm.DISKS; disk++) {
            demand.addBytesByDisk(remainingBytes[held] / Storm.DISKS);
        }
        return demand;
    }

    private Observation disks() {
        Observation.Builder observation = Observation.newBuilder();
        for (int disk = 0; disk < Storm.DISKS; disk++) {
            int waiting = random.nextInt(12);
            observation.addDisks(DiskState.newBuilder()
                    .setBytesPerSecond(DISK_BYTES_PER_SECOND)
                    .setStreams(Math.min(waiting, 4))
                    .setWaiting(waiting)
                    .setQueuedMillis(500 * waiting));
        }
        return observation.build();
    }

    /** Its counts grow as a real one's do, so that it is as long and the leader takes each row as a change. */
    private AgentReport.Builder report() {
        long ageMillis = turns * 1000 / TURNS_PER_SECOND;
        long sentBytes = ageMillis * 1000;
        WaitTimes waits = WaitTimes.newBuilder()
                .setHeldMicros(ageMillis * 900)
                .setReadingMicros(ageMillis * 500)
                .setSendingMicros(ageMillis * 300)
                .build();
        TrafficCounts traffic =
                TrafficCounts.newBuilder().setManagedBytes(sentBytes).build();
        AgentReport.Builder report = AgentReport.newBuilder()
                .setIncarnation(1)
                .setMode("active")
                .setTraffic(traffic)
                .setWaits(waits);
        for (int held = 0;
                held < Math.min(shuffles.length, REPORTED_SHUFFLES_MAX * turnsPerReport / TURNS_PER_SECOND);
                held++) {
            report.addShuffles(ShuffleReport.newBuilder()
                    .setName(nameOf(held))
                    .setWrittenBytes(remainingBytes[held] + sentBytes)
                    .setOutputs(Storm.DISKS)
                    .setTraffic(traffic)
                    .setReadAheadBytes(sentBytes)
                    .setWaits(waits)
                    .setSlowestDiskMicros(waits.getReadingMicros())
                    .setFirstSeenAgeMillis(ageMillis)
                    .setFirstFetchAgeMillis(ageMillis)
                    .setLastFetchAgeMillis(0));
        }
        return report;
    }

    private String nameOf(int held) {
        return night.shuffle(shuffles[held]).name();
    }
}
