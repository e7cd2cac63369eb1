package io.foreflow.controller.planner.paths;

/**
 * What a {@link LinkLoad} was at one time, to compare with counters that are as old.
 *
 * @param largestBytes of each rack's {@link LargestTransfers}
 */
record LinkTotals(
        long[] completedBytes, long[] completedFastBytes, double[] largestBytes, Occupancy placed, Occupancy started) {
    record OfPort(
            long completedBytes,
            long completedFastBytes,
            double largestBytes,
            Occupancy.OfPort placed,
            Occupancy.OfPort started) {
        /**
         * How many times its mean the load may have been, by the placed transfers or by the started ones. Those count for their part of the
         * bytes, or one now and then would hide that many slow ones keep a link full.
         */
        double peakOverMean(OfPort peakFrom, OfPort meanFrom) {
            long bytes = completedBytes - peakFrom.completedBytes;
            double fastPart =
                    bytes == 0 ? 1 : (double) (completedFastBytes - peakFrom.completedFastBytes) / (double) bytes;
            return Math.max(
                    placed.peakOverMean(peakFrom.placed, meanFrom.placed),
                    1 + fastPart * (started.peakOverMean(peakFrom.started, meanFrom.started) - 1));
        }
    }

    static LinkTotals none(FlatTopology layout) {
        Occupancy idle = new Occupancy(layout.ports());
        return new LinkTotals(new long[layout.ports()], new long[layout.ports()], new double[layout.racks], idle, idle);
    }

    LinkTotals afterLookAt(LinkLoad load) {
        return new LinkTotals(
                load.completedBytes.clone(),
                load.completedFastBytes.clone(),
                load.largest.bytesByRack(),
                placed.afterLookAt(load.placed),
                started.afterLookAt(load.started));
    }

    OfPort of(int rack, int port) {
        return new OfPort(
                completedBytes[port], completedFastBytes[port], largestBytes[rack], placed.of(port), started.of(port));
    }
}
