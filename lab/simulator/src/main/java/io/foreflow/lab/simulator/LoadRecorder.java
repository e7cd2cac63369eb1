package io.foreflow.lab.simulator;

import io.foreflow.lab.report.Part;
import io.foreflow.lab.report.RunReport.Load;
import io.foreflow.lab.report.RunReport.Loads;
import io.foreflow.lab.scenario.Cluster;
import io.foreflow.lab.simulator.clock.Clock;
import io.foreflow.lab.simulator.flow.FlowNetwork;
import io.foreflow.lab.simulator.flow.Link;
import io.foreflow.lab.simulator.flow.SimulatedDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleSupplier;

/** Samples every link and disk for the report. The step doubles whenever the night outgrows the samples. */
final class LoadRecorder {
    private static final int STEPS_MAX = 240;

    private final Clock clock;
    private final List<Series> series = new ArrayList<>();
    private final List<Row> rows = new ArrayList<>();
    private long stepNanos = 250_000_000;
    private int steps;

    private record Row(Part part, Series delivered, Series busy) {}

    /** By how much of each step a count of seconds grew. */
    private final class Series {
        private final DoubleSupplier seconds;
        private final float[] shares = new float[STEPS_MAX];
        private double sampledSeconds;

        Series(DoubleSupplier seconds) {
            this.seconds = seconds;
        }

        void sample() {
            double before = sampledSeconds;
            sampledSeconds = seconds.getAsDouble();
            shares[steps] = (float) ((sampledSeconds - before) * 1e9 / (double) stepNanos);
        }

        void halve() {
            for (int i = 0; i < STEPS_MAX / 2; i++) {
                shares[i] = (shares[2 * i] + shares[2 * i + 1]) / 2;
            }
        }

        float[] shares() {
            return Arrays.copyOf(shares, steps);
        }
    }

    LoadRecorder(Clock clock, FlowNetwork network) {
        this.clock = clock;
        Cluster cluster = network.cluster();
        for (int rack = 0; rack < cluster.racks(); rack++) {
            for (int spine = 0; spine < cluster.spines(); spine++) {
                add(Part.uplink(rack, spine, false), network.uplink(rack, spine));
                add(Part.uplink(rack, spine, true), network.downlink(rack, spine));
            }
        }
        double diskRate = (double) cluster.disk().rate().bytesPerSecond();
        for (int host = 0; host < cluster.hosts(); host++) {
            add(Part.hostLink(host, false), network.nicOut(host));
            add(Part.hostLink(host, true), network.nicIn(host));
            for (int number = 0; number < cluster.disksPerHost(); number++) {
                SimulatedDisk disk = network.disk(host, number);
                rows.add(new Row(
                        Part.disk(host, number), follow(() -> disk.bytesRead() / diskRate), follow(disk::busySeconds)));
            }
        }
        clock.after(stepNanos, this::sample);
    }

    Loads loads() {
        return new Loads(
                (double) stepNanos / 1e9,
                rows.stream()
                        .map(row -> new Load(row.part, row.delivered.shares(), row.busy.shares()))
                        .toList());
    }

    private void add(Part part, Link link) {
        Series carried = follow(() -> link.flowBytesCarried() / link.nominalBytesPerSecond());
        rows.add(new Row(part, carried, carried));
    }

    private Series follow(DoubleSupplier seconds) {
        Series added = new Series(seconds);
        series.add(added);
        return added;
    }

    private void sample() {
        series.forEach(Series::sample);
        if (++steps == STEPS_MAX) {
            series.forEach(Series::halve);
            steps /= 2;
            stepNanos *= 2;
        }
        clock.after(stepNanos, this::sample);
    }
}
