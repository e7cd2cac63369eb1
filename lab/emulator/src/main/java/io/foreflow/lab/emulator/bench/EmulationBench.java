package io.foreflow.lab.emulator.bench;

import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.lab.emulator.admin.FabricAdmin;
import io.foreflow.lab.scenario.DiskModel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Measures the emulated links and disks against the rates that a scenario's defaults give them at some scale. */
final class EmulationBench {
    /** One case. Rates are of payload, after {@code scale}. */
    record Figure(String name, double modelledBytesPerSecond, double measuredBytesPerSecond, double error) {}

    private static final int HOSTS_PER_RACK = 6;
    private static final long WARM_UP_MILLIS = 500;

    private final int scale;
    private final Duration duration;
    private final Path lab;
    private final Consumer<Figure> results;
    private final FabricAdmin admin;
    private final Topology topology;
    private final DiskModel disk;

    EmulationBench(int scale, Duration duration, Path lab, Consumer<Figure> results) throws IOException {
        this.scale = scale;
        this.duration = duration;
        this.lab = lab;
        this.results = results;
        admin = new FabricAdmin(lab);
        long nic = Rate.parse("10Gbit/s").bytesPerSecond() / scale;
        topology = Topology.uniform(2, HOSTS_PER_RACK, 1, new Rate(nic), new Rate(nic / 2), 0);
        disk = SettingsFile.parse("{}", DiskModel.class).scaled(scale);
    }

    void measureLinks() throws InterruptedException {
        double nic = (double) topology.nic().bytesPerSecond();
        double uplink = (double) topology.uplink().bytesPerSecond();
        int far = HOSTS_PER_RACK;
        try (LinkRig rig = linkRig()) {
            measure("NIC, sending to 2 hosts", nic, List.of(rig.send(0, 1, 0), rig.send(0, 2, 0)));
        }
        try (LinkRig rig = linkRig()) {
            measure("NIC, receiving from 2 hosts", nic, List.of(rig.send(1, 0, 0), rig.send(2, 0, 0)));
        }
        try (LinkRig rig = linkRig()) {
            List<AtomicLong> flows =
                    List.of(rig.send(0, far, 3), rig.send(1, far, 3), rig.send(1, far + 1, 3), rig.send(1, far + 2, 3));
            measure("uplink, 4 flows", uplink, flows);
            measure("uplink, 1 of those 4", uplink / 4, flows.subList(0, 1));
            admin.setLink(0, 0, 0.25, 0);
            measure("uplink at 25% capacity", uplink / 4, flows);
            admin.setLink(0, 0, 1, 0.7);
            measure("uplink under 70% background", uplink * 0.3, flows);
            admin.setLink(0, 0, 1, 0);
            measure("uplink, 1 flow in a class above 4", uplink, List.of(rig.send(2, far + 3, 2)));
        }
    }

    void measureDisks() throws IOException, InterruptedException {
        long largeBytes = 256_000_000 / scale;
        for (int streams : new int[] {1, 4, 5, 6, 8}) {
            measureDisk("disk, " + streams + " of 256 MB", largeBytes, streams, 0);
        }
        measureDisk("disk, 1 stream and 7 held back", largeBytes, 1, 7);
        measureDisk("disk, 4 of 150 kB", 150_000 / scale, 4, 0);
        admin.setDisk(0, 0, 0.3);
        try (DiskRig rig = diskRig(largeBytes)) {
            double rate = withSeeks(0.3 * disk.bytesPerSecond(1), largeBytes);
            measure("disk at 30% capacity", rate, List.of(rig.fetch(true)));
        }
        admin.setDisk(0, 0, 1);
    }

    private void measureDisk(String name, long blockBytes, int reading, int held)
            throws IOException, InterruptedException {
        try (DiskRig rig = diskRig(blockBytes)) {
            IntStream.range(0, held).forEach(i -> rig.fetch(false));
            List<AtomicLong> clients =
                    IntStream.range(0, reading).mapToObj(i -> rig.fetch(true)).toList();
            // The held streams first fill their sockets.
            Thread.sleep(held * WARM_UP_MILLIS / 2);
            measure(name, withSeeks(disk.bytesPerSecond(reading + held), blockBytes), clients);
        }
    }

    private double withSeeks(double bytesPerSecond, long blockBytes) {
        return blockBytes / (blockBytes / bytesPerSecond + disk.seek().toNanos() / 1e9);
    }

    private LinkRig linkRig() throws InterruptedException {
        return new LinkRig(topology, 512_000 / scale, lab);
    }

    private DiskRig diskRig(long blockBytes) throws IOException {
        return new DiskRig(disk, blockBytes, Math.max(4000, 1_000_000 / scale), lab);
    }

    private void measure(String name, double modelled, List<AtomicLong> counters) throws InterruptedException {
        Thread.sleep(WARM_UP_MILLIS);
        long startNanos = System.nanoTime();
        long before = counters.stream().mapToLong(AtomicLong::get).sum();
        Thread.sleep(duration.toMillis());
        long bytes = counters.stream().mapToLong(AtomicLong::get).sum() - before;
        double measured = bytes * 1e9 / (System.nanoTime() - startNanos);
        results.accept(new Figure(name, modelled, measured, measured / modelled - 1));
    }
}
