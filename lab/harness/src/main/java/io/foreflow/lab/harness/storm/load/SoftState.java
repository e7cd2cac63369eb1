package io.foreflow.lab.harness.storm.load;

import io.foreflow.common.model.Shuffle;
import io.foreflow.common.plan.Reports;
import io.foreflow.lab.harness.storm.workload.Applications;
import io.foreflow.lab.harness.storm.workload.Night;
import io.foreflow.lab.harness.storm.workload.Storm;
import io.foreflow.protocol.Protocol;
import io.foreflow.wire.Accuracy;
import io.foreflow.wire.AgentReport;
import io.foreflow.wire.Demand;
import io.foreflow.wire.DiskReport;
import io.foreflow.wire.DiskState;
import io.foreflow.wire.Observation;
import io.foreflow.wire.ShuffleReport;
import io.foreflow.wire.TrafficCounts;
import io.foreflow.wire.WaitTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** What a played host keeps telling the leader during a night: its demand, its disks, and its report for people. */
final class SoftState {
    /** Endings go in every turn, and the rest once a second, as an agent's do. */
    static final int TURNS_PER_SECOND = 4;

    /** An agent tells of a shuffle again after about 64 MB, so a host that sends 250 MB/s tells of four in each second. */
    private static final int SHRUNK_PER_SECOND = 4;

    private static final long SHRINK_BYTES = 64_000_000;

    /** The most that an agent reports for each second. */
    private static final int REPORTED_SHUFFLES_MAX = 64;

    private static final int WIDE_SHUFFLES_DISKS = 6;
    private static final double WIDE_MEDIAN_BYTES = 2e9;
    private static final double SMALL_MEDIAN_BYTES = 1e8;
    private static final long DISK_BYTES_PER_SECOND = 150_000_000;
    private static final int GANG_WIDTH = 8;

    /** This host's outputs of one shuffle. */
    private static final class Held {
        final int index;
        final Shuffle shuffle;
        final int[] disks;
        long remainingBytes;

        Held(int index, Shuffle shuffle, int[] disks, long remainingBytes) {
            this.index = index;
            this.shuffle = shuffle;
            this.disks = disks;
            this.remainingBytes = remainingBytes;
        }
    }

    private final Night night;
    private final Reports reports;
    private final SplittableRandom random;
    private final List<Held> held = new ArrayList<>();
    private final int turnsPerReport;

    /** Until it has told all, it tells no change. */
    private boolean hasToldAll;

    private long turns;

    SoftState(Night night, Reports reports, SplittableRandom random) {
        this.night = night;
        this.reports = reports;
        this.random = random;
        this.turnsPerReport = TURNS_PER_SECOND * Protocol.pageReportSeconds(night.hosts());
        this.turns = random.nextInt(turnsPerReport);
    }

    void add(int shuffle) {
        boolean isWide = Applications.isWide(shuffle);
        Held added = new Held(
                shuffle,
                night.shuffle(shuffle),
                random.ints(0, Storm.DISKS)
                        .distinct()
                        .limit(isWide ? WIDE_SHUFFLES_DISKS : 1)
                        .toArray(),
                (long) ((isWide ? WIDE_MEDIAN_BYTES : SMALL_MEDIAN_BYTES) * Math.exp(random.nextGaussian())));
        held.add(added);
        if (hasToldAll) {
            reports.observed(Observation.newBuilder()
                    .addDemands(demandOf(added).setName(added.shuffle.name()))
                    .build());
        }
    }

    void remove(int shuffle) {
        held.removeIf(each -> each.index == shuffle);
        reports.observed(Observation.newBuilder()
                .addDemands(
                        Demand.newBuilder().setShuffle(night.shuffle(shuffle).key()))
                .build());
    }

    /** What a new session begins with. */
    Observation.Builder all() {
        hasToldAll = true;
        Observation.Builder observation = disks();
        held.forEach(each -> observation.addDemands(demandOf(each).setName(each.shuffle.name())));
        return observation;
    }

    void withdraw() {
        held.forEach(each -> each.remainingBytes = 0);
        reports.observed(all().build());
    }

    void takeTurn() {
        if (++turns % TURNS_PER_SECOND != 0) {
            return;
        }
        Observation.Builder observation = disks();
        for (int i = 0; i < SHRUNK_PER_SECOND && !held.isEmpty(); i++) {
            Held shrunk = held.get(random.nextInt(held.size()));
            // It never reaches 0, so the host stays a holder for as long as the application runs.
            shrunk.remainingBytes -= shrunk.remainingBytes / 32;
            observation.addDemands(demandOf(shrunk).setSentBytes(SHRINK_BYTES));
        }
        reports.observed(observation.build());
        if (turns % turnsPerReport == 0) {
            reports.observed(Observation.newBuilder().setReport(report()).build());
        }
    }

    private static Demand.Builder demandOf(Held outputs) {
        Demand.Builder demand =
                Demand.newBuilder().setShuffle(outputs.shuffle.key()).setGangWidth(GANG_WIDTH);
        // As an agent's, the column ends with the last disk that has any.
        for (int disk : outputs.disks) {
            while (demand.getBytesByDiskCount() <= disk) {
                demand.addBytesByDisk(0);
            }
            demand.setBytesByDisk(disk, outputs.remainingBytes / outputs.disks.length);
        }
        return demand;
    }

    private Observation.Builder disks() {
        Observation.Builder observation = Observation.newBuilder()
                .setAccuracy(Accuracy.newBuilder()
                        .setArrivedBytes(turns * SHRINK_BYTES)
                        .setPredictedBytes(turns * SHRINK_BYTES));
        for (int disk = 0; disk < Storm.DISKS; disk++) {
            int waiting = random.nextInt(12);
            observation.addDisks(DiskState.newBuilder()
                    .setBytesPerSecond(DISK_BYTES_PER_SECOND + random.nextLong(DISK_BYTES_PER_SECOND / 10))
                    .setStreams(Math.min(waiting, 4))
                    .setWaiting(waiting)
                    .setQueuedMillis(500 * waiting));
        }
        return observation;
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
        for (DiskState disk : disks().getDisksList()) {
            report.addDisks(DiskReport.newBuilder()
                    .setStreams(disk.getStreams())
                    .setWaiting(disk.getWaiting())
                    .setBytesPerSecond(disk.getBytesPerSecond())
                    .setSeeks(true)
                    .setRemainingBytes((long) WIDE_MEDIAN_BYTES)
                    .setReads(ageMillis / 10)
                    .setReadBytes(sentBytes));
        }
        int rowsMax = REPORTED_SHUFFLES_MAX * turnsPerReport / TURNS_PER_SECOND;
        for (Held outputs : held.subList(0, Math.min(held.size(), rowsMax))) {
            long heldMillis = Applications.isWide(outputs.index) ? ageMillis : Math.min(ageMillis, 1000);
            report.addShuffles(ShuffleReport.newBuilder()
                    .setName(outputs.shuffle.name())
                    .setWrittenBytes(outputs.remainingBytes + sentBytes)
                    .setOutputs(outputs.disks.length)
                    .setTraffic(traffic)
                    .setReadAheadBytes(sentBytes)
                    .setWaits(waits)
                    .setSlowestDiskMicros(waits.getReadingMicros())
                    .setFirstSeenAgeMillis(heldMillis)
                    .setFirstFetchAgeMillis(heldMillis)
                    .setLastFetchAgeMillis(0));
        }
        return report;
    }
}
