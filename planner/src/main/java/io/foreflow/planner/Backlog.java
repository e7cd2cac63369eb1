package io.foreflow.planner;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.util.Arrays;
import java.util.List;

/** How many seconds of work some shuffles leave for each disk, host link and rack, at one moment. */
final class Backlog {
    final double[][] diskSeconds;
    final double[] sendSeconds;
    final double[] receiveSeconds;
    final double[] upSeconds;
    final double[] downSeconds;
    double longestSeconds;

    Backlog(List<ShuffleState> shuffles, Layout layout, Links links, DiskRates disks) {
        diskSeconds = new double[layout.hosts][0];
        sendSeconds = new double[layout.hosts];
        receiveSeconds = new double[layout.hosts];
        upSeconds = new double[layout.racks];
        downSeconds = new double[layout.racks];
        for (ShuffleState shuffle : shuffles) {
            for (Int2ObjectMap.Entry<long[]> held : Int2ObjectMaps.fastIterable(shuffle.demand)) {
                add(held.getIntKey(), held.getValue());
            }
            for (ReducerState reducer : shuffle.reducers.values()) {
                receiveSeconds[reducer.host] += (double) reducer.remainingBytes;
            }
        }
        // Most destinations are not known yet, so they are taken to be spread evenly.
        double crossing = 1 - 1.0 / layout.racks;
        for (int host = 0; host < layout.hosts; host++) {
            upSeconds[layout.rackOf(host)] += crossing * sendSeconds[host];
            downSeconds[layout.rackOf(host)] += crossing * receiveSeconds[host];
            divide(sendSeconds, host, layout.nicBytesPerSecond);
            divide(receiveSeconds, host, layout.nicBytesPerSecond);
            for (int disk = 0; disk < diskSeconds[host].length; disk++) {
                divide(diskSeconds[host], disk, disks.of(host, disk));
            }
        }
        for (int rack = 0; rack < layout.racks; rack++) {
            divide(upSeconds, rack, links.rackRate(links.upRate, rack));
            divide(downSeconds, rack, links.rackRate(links.downRate, rack));
        }
    }

    private void add(int host, long[] bytesByDisk) {
        if (diskSeconds[host].length < bytesByDisk.length) {
            diskSeconds[host] = Arrays.copyOf(diskSeconds[host], bytesByDisk.length);
        }
        for (int disk = 0; disk < bytesByDisk.length; disk++) {
            diskSeconds[host][disk] += (double) bytesByDisk[disk];
            sendSeconds[host] += (double) bytesByDisk[disk];
        }
    }

    /** Turns bytes into seconds. A rack that is cut off says nothing about when the rest should end. */
    private void divide(double[] bytes, int index, double bytesPerSecond) {
        bytes[index] = bytesPerSecond > 0 ? bytes[index] / bytesPerSecond : 0;
        longestSeconds = Math.max(longestSeconds, bytes[index]);
    }
}
