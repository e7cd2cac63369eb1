package io.foreflow.controller.switches;

import java.io.IOException;
import java.util.List;

/** Reads the counters of one switch's fabric ports. It blocks, and one thread calls it. */
@FunctionalInterface
interface PortSource {
    /**
     * What one port has sent and dropped since its counters were last reset.
     *
     * @param queuedBytes 0 if the switch does not say
     */
    record Port(boolean up, long sentBytes, long droppedPackets, long queuedBytes) {}

    /** In the order in which the ports were named. */
    List<Port> read() throws IOException;
}
