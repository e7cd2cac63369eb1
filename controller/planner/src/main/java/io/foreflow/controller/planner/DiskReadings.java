package io.foreflow.controller.planner;

import io.foreflow.wire.DiskState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The disks as their agents last described them. */
final class DiskReadings {
    /** Until any disk is measured: a spinning disk beside a 10 Gbit/s link. */
    private static final double FIRST_GUESS_OF_NIC = 0.125;

    // A disk's words. Every round reads them for each shuffle on the disk, so a host's lie together.
    private static final int RATE = 0;
    private static final int STREAMS = 1;
    private static final int QUEUED_MILLIS = 2;
    private static final int RUN_BYTES = 3;
    private static final int WORDS = 4;

    private final List<List<DiskState>> byHost;
    private final long[][] wordsByHost;
    private double rateSum;
    private int measured;
    private double typicalRate;

    DiskReadings(FlatTopology layout) {
        byHost = new ArrayList<>(Collections.nCopies(layout.hosts, List.of()));
        wordsByHost = new long[layout.hosts][0];
        typicalRate = layout.nicBytesPerSecond * FIRST_GUESS_OF_NIC;
    }

    void observed(int host, List<DiskState> disks) {
        count(byHost.set(host, disks), -1);
        count(disks, 1);
        if (wordsByHost[host].length != disks.size() * WORDS) {
            wordsByHost[host] = new long[disks.size() * WORDS];
        }
        long[] words = wordsByHost[host];
        for (int disk = 0; disk < disks.size(); disk++) {
            DiskState state = disks.get(disk);
            words[disk * WORDS + RATE] = state.getBytesPerSecond();
            words[disk * WORDS + STREAMS] = state.getStreams();
            words[disk * WORDS + QUEUED_MILLIS] = state.getQueuedMillis();
            words[disk * WORDS + RUN_BYTES] = state.getRunBytes();
        }
        if (measured > 0) {
            typicalRate = Math.max(1, rateSum / measured);
        }
    }

    DiskState state(int host, int disk) {
        List<DiskState> disks = byHost.get(host);
        return disk < disks.size() ? disks.get(disk) : DiskState.getDefaultInstance();
    }

    long streams(int host, int disk) {
        return word(host, disk, STREAMS);
    }

    double queuedSeconds(int host, int disk) {
        return (double) word(host, disk, QUEUED_MILLIS) / 1e3;
    }

    /** Of the whole cluster, if every host had as many disks as the one with most. */
    double totalRate() {
        return typicalRate
                * byHost.size()
                * byHost.stream().mapToInt(List::size).reduce(1, Math::max);
    }

    double runSeconds(int host, int disk) {
        return (double) word(host, disk, RUN_BYTES) / rate(host, disk);
    }

    double typicalRate() {
        return typicalRate;
    }

    double rate(int host, int disk) {
        long rate = word(host, disk, RATE);
        return rate > 0 ? (double) rate : typicalRate;
    }

    private long word(int host, int disk, int word) {
        long[] words = wordsByHost[host];
        return disk * WORDS < words.length ? words[disk * WORDS + word] : 0;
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
