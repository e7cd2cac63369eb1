package io.foreflow.controller.planner.demand;

import io.foreflow.wire.DiskState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;

/** The disks as their agents last described them. It numbers the cluster's disks as it hears of them. */
public final class DiskReadings {
    /** The number of a disk that is always idle. */
    static final int NO_DISK = 0;

    /** Until any disk is measured: a spinning disk beside a 10 Gbit/s link. */
    private static final double FIRST_GUESS_OF_NIC = 0.125;

    private final List<IntArrayList> numbersByHost = new ArrayList<>();
    // By number. Every host replaces its rows each second, and every round reads them several times.
    private long[] rates = new long[1];
    private int[] streams = new int[1];
    private int[] waiting = new int[1];
    private int[] queuedMillis = new int[1];
    private int end = 1;

    private int mostOfOneHost = 1;
    private double rateSum;
    private int measured;
    private double typicalRate;

    public DiskReadings(double nicBytesPerSecond) {
        typicalRate = nicBytesPerSecond * FIRST_GUESS_OF_NIC;
    }

    int numberOf(int host, int disk) {
        IntList numbers = numbersOf(host);
        while (numbers.size() <= disk) {
            numbers.add(end++);
            rates = LongArrays.grow(rates, end);
            streams = IntArrays.grow(streams, end);
            waiting = IntArrays.grow(waiting, end);
            queuedMillis = IntArrays.grow(queuedMillis, end);
        }
        return numbers.getInt(disk);
    }

    public IntList numbersOf(int host) {
        while (numbersByHost.size() <= host) {
            numbersByHost.add(new IntArrayList());
        }
        return numbersByHost.get(host);
    }

    /** Every disk's number is below this. */
    public int end() {
        return end;
    }

    public void observed(int host, List<DiskState> disks) {
        mostOfOneHost = Math.max(mostOfOneHost, disks.size());
        // With this in the loop's condition, Java 17 once in a run stalled there. See journal/ten-thousand-hosts.md.
        int count = Math.max(disks.size(), numbersOf(host).size());
        for (int disk = 0; disk < count; disk++) {
            int number = numberOf(host, disk);
            DiskState state = disk < disks.size() ? disks.get(disk) : DiskState.getDefaultInstance();
            long rate = Math.max(0, state.getBytesPerSecond());
            rateSum += (double) (rate - rates[number]);
            measured += Long.signum(rate) - Long.signum(rates[number]);
            streams[number] = state.getStreams();
            waiting[number] = state.getWaiting();
            queuedMillis[number] = state.getQueuedMillis();
            rates[number] = rate;
        }
        if (measured > 0) {
            typicalRate = Math.max(1, rateSum / measured);
        }
    }

    /** Nobody will say when they have emptied, and the disks' rates still hold. */
    public void forgetQueues(int host) {
        for (int number : numbersOf(host)) {
            queuedMillis[number] = 0;
        }
    }

    public int streams(int number) {
        return streams[number];
    }

    public int waiting(int number) {
        return waiting[number];
    }

    public double queuedSeconds(int number) {
        return queuedMillis[number] / 1e3;
    }

    /** 0 if it has not been measured. */
    public long measuredRate(int number) {
        return rates[number];
    }

    /** Of a host with as many typical disks as any has had. */
    public double hostRate() {
        return typicalRate * mostOfOneHost;
    }

    public double typicalRate() {
        return typicalRate;
    }

    public double rate(int number) {
        return rates[number] > 0 ? (double) rates[number] : typicalRate;
    }
}
