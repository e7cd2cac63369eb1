package io.foreflow.agent.waits;

import io.foreflow.common.model.Topology;
import io.foreflow.linux.SocketDiagnostics;
import io.foreflow.wire.PathSamples;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Asks the kernel what rates this host's connections to other racks get, any program's. That shows a full or weak uplink with no
 * word from a switch. One thread owns it.
 */
final class PathSampler {
    private static final int SAMPLES_MAX = 8;

    // Offsets in struct tcp_info, which has had them all since Linux 4.10.
    private static final int LAST_DATA_SENT_MILLIS = 44;
    private static final int LAST_ACK_MILLIS = 56;
    private static final int BYTES_ACKED = 120;
    private static final int DELIVERY_RATE = 160;
    private static final int BUSY_MICROS = 168;
    private static final int RECEIVER_LIMITED_MICROS = 176;

    /** A connection that has sent less has not shown what the network can do. */
    private static final long BULK_BYTES = 1 << 20;

    private static final int RECENT_MILLIS = 250;

    /** A connection that has waited for its reader for more of its time shows that reader's pace. */
    private static final double RECEIVER_LIMITED_SHARE_MAX = 0.25;

    private record Sample(int rack, long bytesPerSecond) {}

    private final SocketDiagnostics sockets = new SocketDiagnostics();
    private final Map<String, Integer> otherRacksByAddress = new HashMap<>();

    private int ownRack;

    void follow(Topology topology, int ownHost) {
        ownRack = topology.rackOf(ownHost);
        otherRacksByAddress.clear();
        topology.serving()
                .mapToObj(topology.hosts()::get)
                .filter(host -> host.rack() != ownRack)
                .forEach(host -> otherRacksByAddress.put(host.address(), host.rack()));
    }

    PathSamples sample() {
        List<Sample> all = new ArrayList<>();
        if (!otherRacksByAddress.isEmpty()) {
            sockets.forEachConnection((ends, info) -> {
                Integer rack = showsTheNetwork(info)
                        ? otherRacksByAddress.get(ends.peer().getAddress().getHostAddress())
                        : null;
                if (rack != null) {
                    all.add(new Sample(rack, info.getLong(DELIVERY_RATE)));
                }
            });
        }
        Collections.shuffle(all);
        PathSamples.Builder drawn = PathSamples.newBuilder().setFromRack(ownRack);
        all.stream().limit(SAMPLES_MAX).forEach(sample -> drawn.addToRack(sample.rack())
                .addBytesPerSecond(sample.bytesPerSecond()));
        return drawn.build();
    }

    /** A sender that pauses does no harm: the kernel lets what it measures meanwhile only raise the rate. */
    private static boolean showsTheNetwork(ByteBuffer info) {
        info.order(ByteOrder.nativeOrder());
        return info.limit() >= RECEIVER_LIMITED_MICROS + Long.BYTES
                && info.getLong(BYTES_ACKED) >= BULK_BYTES
                && Integer.toUnsignedLong(info.getInt(LAST_DATA_SENT_MILLIS)) <= RECENT_MILLIS
                && Integer.toUnsignedLong(info.getInt(LAST_ACK_MILLIS)) <= RECENT_MILLIS
                && (double) info.getLong(RECEIVER_LIMITED_MICROS)
                        <= RECEIVER_LIMITED_SHARE_MAX * (double) info.getLong(BUSY_MICROS);
    }
}
