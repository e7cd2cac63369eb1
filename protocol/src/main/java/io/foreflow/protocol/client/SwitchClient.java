package io.foreflow.protocol.client;

import io.foreflow.common.history.History;
import io.foreflow.common.model.NodeId;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.protocol.receiver.Receiver;
import io.foreflow.protocol.receiver.SwitchReceiver;
import io.foreflow.wire.Counters;
import io.foreflow.wire.Rules;
import io.foreflow.wire.TopologySummary;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import java.util.function.Consumer;

/** A switch's link to the controllers. It is called, and calls back, only on the given event loop. */
public final class SwitchClient implements AutoCloseable {
    private final Connections connections;
    private final SwitchReceiver receiver;

    /**
     * Starts connecting at once.
     *
     *
     * @param table gets each whole rule table, and an empty one when the lease ends
     */
    public SwitchClient(
            EventLoop loop,
            ControllerAccess access,
            NodeId self,
            History history,
            MeterRegistry registry,
            Consumer<Rules> table) {
        this.connections = new Connections(loop, access);
        this.receiver = new SwitchReceiver(self, table, connections.surroundings(history), System.nanoTime());
        connections.start(receiver, registry);
    }

    /** Dropped if no leader is listening. */
    public void report(Counters counters) {
        receiver.report(counters);
    }

    public void topologyChanged(TopologySummary summary) {
        receiver.topologyChanged(summary);
    }

    /** Ask before using a rule: a switch that wakes from a pause forwards before its timers run. */
    public boolean isLeased(long nowNanos) {
        return receiver.isLeased(nowNanos);
    }

    /** The controller whose lease it has lately held, or -1. Safe from any thread. */
    public int guide() {
        return connections.guide();
    }

    public Receiver.Status status() {
        return receiver.status();
    }

    /** Safe from any thread. */
    @Override
    public void close() {
        connections.close();
    }
}
