package io.foreflow.lab.simulator;

import io.foreflow.lab.report.RunReport.Load;
import io.foreflow.lab.report.RunReport.Loads;
import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.simulator.clock.Clock;
import io.foreflow.lab.simulator.flow.FlowNetwork;
import io.foreflow.lab.simulator.flow.Link;
import io.foreflow.lab.simulator.flow.SimulatedDisk;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;

/** Samples links and disks for the report's heat maps. The step doubles whenever the night outgrows the samples. */
final class LoadRecorder {
    private static final int STEPS_MAX = 240;
    private static final int ROWS_MAX = 256;

    private final Clock clock;
    private final FlowNetwork network;
    private final Cluster cluster;
    private final List<Row> links = new ArrayList<>();
    private final List<Row> disks = new ArrayList<>();
    private long stepNanos = 250_000_000;
    private int steps;

    /** {@code busySeconds} is the bytes so far over the nominal rate. */
    private record Row(String name, DoubleSupplier busySeconds, DoubleArrayList samples) {
        Row(String name, DoubleSupplier busySeconds) {
            this(name, busySeconds, DoubleArrayList.of(0));
        }

        void halve() {
            for (int i = 0; 2 * i < samples.size(); i++) {
                samples.set(i, samples.getDouble(2 * i));
            }
            samples.size((samples.size() + 1) / 2);
        }

        Load load(double stepSeconds) {
            float[] shares = new float[samples.size() - 1];
            for (int i = 0; i < shares.length; i++) {
                shares[i] = (float) ((samples.getDouble(i + 1) - samples.getDouble(i)) / stepSeconds);
            }
            return new Load(name, shares);
        }
    }

    LoadRecorder(Clock clock, FlowNetwork network) {
        this.clock = clock;
        this.network = network;
        this.cluster = network.cluster();
        for (int rack = 0; rack < cluster.racks(); rack++) {
            addLinks(rack);
            addDisks(rack);
        }
        clock.after(stepNanos, this::sample);
    }

    Loads loads() {
        double stepSeconds = (double) stepNanos / 1e9;
        return new Loads(
                stepSeconds,
                links.stream().map(row -> row.load(stepSeconds)).toList(),
                disks.stream().map(row -> row.load(stepSeconds)).toList());
    }

    private void addLinks(int rack) {
        boolean each = 2 * cluster.racks() * cluster.spines() <= ROWS_MAX;
        int width = each ? 1 : cluster.spines();
        for (int first = 0; first < cluster.spines(); first += width) {
            String name = "rack" + rack + (each ? "/spine" + first : "");
            List<Integer> spines = IntStream.range(first, first + width).boxed().toList();
            addLinkRow(
                    name + " up",
                    spines.stream().map(spine -> network.uplink(rack, spine)).toList());
            addLinkRow(
                    name + " down",
                    spines.stream().map(spine -> network.downlink(rack, spine)).toList());
        }
    }

    private void addLinkRow(String name, List<Link> group) {
        double rate = group.size() * (double) cluster.uplink().bytesPerSecond();
        links.add(new Row(
                name, () -> group.stream().mapToDouble(Link::bytesCarried).sum() / rate));
    }

    /** A row for each disk, each host or each rack: the finest that fits. */
    private void addDisks(int rack) {
        int perHost = cluster.disksPerHost();
        int perRack = cluster.hostsPerRack() * perHost;
        int width = cluster.racks() * perRack <= ROWS_MAX ? 1 : cluster.hosts() <= ROWS_MAX ? perHost : perRack;
        for (int first = 0; first < perRack; first += width) {
            String name = "rack" + rack
                    + (width < perRack ? "/host" + first / perHost : "")
                    + (width < perHost ? "/disk" + first % perHost : "");
            List<SimulatedDisk> group = IntStream.range(first, first + width)
                    .mapToObj(disk -> network.disk(cluster.host(rack, disk / perHost), disk % perHost))
                    .toList();
            double rate = width * (double) cluster.disk().rate().bytesPerSecond();
            disks.add(new Row(
                    name,
                    () -> group.stream().mapToDouble(SimulatedDisk::bytesRead).sum() / rate));
        }
    }

    private void sample() {
        List<Row> rows = new ArrayList<>(links);
        rows.addAll(disks);
        rows.forEach(row -> row.samples().add(row.busySeconds().getAsDouble()));
        if (++steps == STEPS_MAX) {
            rows.forEach(Row::halve);
            steps /= 2;
            stepNanos *= 2;
        }
        clock.after(stepNanos, this::sample);
    }
}
