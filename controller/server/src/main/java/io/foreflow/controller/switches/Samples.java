package io.foreflow.controller.switches;

import io.foreflow.controller.switches.PortSource.Port;
import io.foreflow.wire.Counters;
import io.foreflow.wire.PortCounters;
import java.util.List;

/**
 * Turns a switch's answers into what the planner needs. Many switches refresh their counters only every few seconds,
 * and repeat them meanwhile. Taken at face value, those would show a link that is dead and then faster than its rate.
 * So a reading counts as new only when some counter has moved. Pure.
 */
final class Samples {
    /** Longer than switches keep a reading, so that counters which stand still this long really are idle. */
    private static final long IDLE_NANOS = 30_000_000_000L;

    private final long fullQueueBytes;
    private List<Port> last = List.of();
    private final Counters.Builder sample = Counters.newBuilder();

    /** A port that drops packets is said to have a millisecond's worth queued, since few switches tell. */
    Samples(long uplinkBytesPerSecond) {
        fullQueueBytes = Math.max(1, uplinkBytesPerSecond / 1000);
    }

    Counters take(List<Port> ports, long nowNanos) {
        boolean fresh = last.isEmpty() || nowNanos - sample.getSampledNanos() >= IDLE_NANOS;
        for (int i = 0; i < last.size(); i++) {
            fresh |= ports.get(i).sentBytes() != last.get(i).sentBytes();
        }
        if (fresh) {
            sample.clearPorts().setSampledNanos(nowNanos);
            for (int i = 0; i < ports.size(); i++) {
                Port port = ports.get(i);
                boolean dropped =
                        !last.isEmpty() && port.droppedPackets() > last.get(i).droppedPackets();
                sample.addPorts(PortCounters.newBuilder()
                        .setBytes(port.sentBytes())
                        .setQueuedBytes(Math.max(port.queuedBytes(), dropped ? fullQueueBytes : 0)));
            }
            last = ports;
        }
        for (int i = 0; i < ports.size(); i++) {
            sample.getPortsBuilder(i).setUp(ports.get(i).up());
        }
        return sample.setAgeNanos(nowNanos - sample.getSampledNanos()).build();
    }
}
