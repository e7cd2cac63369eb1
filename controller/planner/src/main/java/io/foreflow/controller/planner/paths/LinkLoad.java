package io.foreflow.controller.planner.paths;

import java.util.Arrays;

/** The transfers that have a spine, on the links in one direction. Arrays are by port. */
final class LinkLoad {
    /** Since the start. */
    long[] completedBytes = new long[0];
    /** Of those, the bytes of transfers whose starts were reported. */
    long[] completedFastBytes = new long[0];
    /** Live transfers, whether they run or wait. */
    int[] placed = new int[0];

    long[] placedBytes = new long[0];
    /** Those that are known to have started. */
    int[] started = new int[0];

    final LargestTransfers largest = new LargestTransfers();
    private final FlatTopology layout;

    LinkLoad(FlatTopology layout) {
        this.layout = layout;
    }

    void fitTopology() {
        completedBytes = Arrays.copyOf(completedBytes, layout.ports());
        completedFastBytes = Arrays.copyOf(completedFastBytes, layout.ports());
        placed = Arrays.copyOf(placed, layout.ports());
        placedBytes = Arrays.copyOf(placedBytes, layout.ports());
        started = Arrays.copyOf(started, layout.ports());
        largest.growTo(layout.racks);
    }

    /** @param sign 1 for a transfer that comes, and -1 for one that goes */
    void charge(int rack, long row, int sign) {
        int port = layout.port(rack, TransferLoad.labelOf(row) - 1);
        largest.count(rack, TransferLoad.sizeOf(row), sign);
        placed[port] += sign;
        placedBytes[port] += sign * TransferLoad.sizeOf(row);
        started[port] += TransferLoad.hasStarted(row) ? sign : 0;
    }

    void completed(int rack, long row) {
        int port = layout.port(rack, TransferLoad.labelOf(row) - 1);
        completedBytes[port] += TransferLoad.sizeOf(row);
        completedFastBytes[port] += TransferLoad.hasStarted(row) ? TransferLoad.sizeOf(row) : 0;
    }
}
