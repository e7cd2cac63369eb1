package io.foreflow.lab.simulator.kernel;

import io.foreflow.lab.scenario.DiskModel;
import io.foreflow.lab.scenario.LinuxModel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A spinning disk that takes the request which it can reach soonest. It is lab/spindle's model, without its buffers. */
final class Platter implements Arm {
    private static final double SETTLE_SECONDS = 0.001;

    /** So many that a file's angle has nothing to do with its distance. */
    private static final double TRACKS = 100_000;

    /** Of two random places on a stroke of 1. */
    private static final double MEAN_ROOT_OF_DISTANCE = 8.0 / 15;

    /** Seconds of positioning that are forgiven for each second of waiting. */
    private static final double AGEING = 0.02;

    /** The kernel cuts a longer request into several, each of which takes a place in the disk's own queue. */
    private static final long COMMAND_BYTES = 1 << 20;

    private final double bytesPerSecond;
    private final double seekSeconds;
    private final double revolutionSeconds;
    private final double stroke;
    private final int queueDepth;
    private @Nullable DiskRequest head;

    Platter(DiskModel disk, LinuxModel linux) {
        bytesPerSecond = disk.bytesPerSecond(1);
        seekSeconds = (double) disk.seek().toNanos() / 1e9;
        revolutionSeconds = (double) linux.revolution().toNanos() / 1e9;
        stroke = linux.stroke();
        queueDepth = linux.queueDepth();
    }

    @Override
    public int choose(List<DiskRequest> requests, double nowSeconds) {
        int best = 0;
        double leastCost = Double.POSITIVE_INFINITY;
        long commands = 0;
        for (int i = 0; i < requests.size() && commands < queueDepth; i++) {
            DiskRequest request = requests.get(i);
            commands += (request.end - request.start + COMMAND_BYTES - 1) / COMMAND_BYTES;
            double seconds = head != null && request.continues(head) ? 0 : secondsTo(request, nowSeconds);
            double cost = seconds - AGEING * (nowSeconds - request.arrivedSeconds);
            if (cost < leastCost && !(i > 0 && request.continues(requests.get(i - 1)))) {
                best = i;
                leastCost = cost;
            }
        }
        return best;
    }

    @Override
    public double moveTo(DiskRequest request, @Nullable DiskRequest last, double nowSeconds) {
        // An idle disk has read on by itself.
        double seconds = head != null && request.continues(head) ? 0 : secondsTo(request, nowSeconds);
        head = request;
        return seconds;
    }

    private double secondsTo(DiskRequest request, double nowSeconds) {
        double distance = stroke * Math.abs(request.file.position - (head == null ? 0 : head.file.position));
        boolean isOnTrack = head != null
                && head.file == request.file
                && (double) Math.abs(request.start - head.end) <= bytesPerSecond * revolutionSeconds;
        double settleSeconds = Math.min(SETTLE_SECONDS, seekSeconds);
        double seconds = isOnTrack
                ? 0
                : settleSeconds + (seekSeconds - settleSeconds) * Math.sqrt(distance) / MEAN_ROOT_OF_DISTANCE;
        if (revolutionSeconds == 0) {
            return seconds;
        }
        double turns = (TRACKS * revolutionSeconds * request.file.position
                        + (double) request.start / bytesPerSecond
                        - nowSeconds
                        - seconds)
                / revolutionSeconds;
        return seconds + (turns - Math.floor(turns)) * revolutionSeconds;
    }
}
