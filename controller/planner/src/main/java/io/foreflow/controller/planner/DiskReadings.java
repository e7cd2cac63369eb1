package io.foreflow.controller.planner;

import io.foreflow.wire.DiskState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The disks as their agents last described them. */
final class DiskReadings {
    /** Until any disk is measured: a spinning disk beside a 10 Gbit/s link. */
    private static final double FIRST_GUESS_OF_NIC = 0.125;

    private final List<List<DiskState>> byHost;
    private double rateSum;
    private int measured;
    private double typicalRate;

    DiskReadings(FlatTopology layout) {
        byHost = new ArrayList<>(Collections.nCopies(layout.hosts, List.of()));
        typicalRate = layout.nicBytesPerSecond * FIRST_GUESS_OF_NIC;
    }

    void observed(int host, List<DiskState> disks) {
        count(byHost.set(host, disks), -1);
        count(disks, 1);
        if (measured > 0) {
            typicalRate = Math.max(1, rateSum / measured);
        }
    }

    DiskState state(int host, int disk) {
        List<DiskState> disks = byHost.get(host);
        return disk < disks.size() ? disks.get(disk) : DiskState.getDefaultInstance();
    }

    double queuedSeconds(int host, int disk) {
        return state(host, disk).getQueuedMillis() / 1e3;
    }

    /** Of the whole cluster, if every host had as many disks as the one with most. */
    double totalRate() {
        return typicalRate
                * byHost.size()
                * byHost.stream().mapToInt(List::size).reduce(1, Math::max);
    }

    double runSeconds(int host, int disk) {
        return (double) state(host, disk).getRunBytes() / rate(host, disk);
    }

    double typicalRate() {
        return typicalRate;
    }

    double rate(int host, int disk) {
        long rate = state(host, disk).getBytesPerSecond();
        return rate > 0 ? (double) rate : typicalRate;
    }

    private void count(List<DiskState> disks, int sign) {
        for (DiskState disk : disks) {
            if (disk.getBytesPerSecond() > 0) {
                rateSum += (double) (sign * disk.getBytesPerSecond());
                measured += sign;
            }
        }
    }
}
