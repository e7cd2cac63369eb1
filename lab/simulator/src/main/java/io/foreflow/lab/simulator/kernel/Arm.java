package io.foreflow.lab.simulator.kernel;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a disk chooses among its requests, and what reaching one costs. */
interface Arm {
    /** The place of the request that goes next. They are in order of arrival. */
    int choose(List<DiskRequest> requests, double nowSeconds);

    /**
     * Returns the seconds until the request's first byte.
     *
     * @param last the request that has ended just now, if the disk was not idle
     */
    double moveTo(DiskRequest request, @Nullable DiskRequest last, double nowSeconds);

    /** Requests go in order of arrival, and each is a new stream unless it continues the last. */
    record InOrder(double seekSeconds) implements Arm {
        @Override
        public int choose(List<DiskRequest> requests, double nowSeconds) {
            return 0;
        }

        @Override
        public double moveTo(DiskRequest request, @Nullable DiskRequest last, double nowSeconds) {
            return last != null && request.continues(last) ? 0 : seekSeconds;
        }
    }
}
