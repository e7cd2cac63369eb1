package io.foreflow.agent.hooks;

import io.foreflow.agent.marks.SocketMarks;
import io.foreflow.agent.marks.SocketMarks.Flight;
import io.foreflow.agent.marks.TcpInfoReader;
import io.foreflow.hook.protocol.Events;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A socket in a hooked server. The hook sets its mark, and the kernel says how its bytes fare. */
final class HookedSocket implements SocketMarks.Socket {
    /** A mark that the hook has not confirmed by then counts as taken off. */
    static final long CONFIRMATION_NANOS = 100_000_000;

    private final IntConsumer order;
    private final Supplier<Optional<ByteBuffer>> tcpInfo;
    private final LongSupplier clockNanos;
    private final TcpInfoReader tcp = new TcpInfoReader();

    private long orderedNanos;
    private int confirmed;

    HookedSocket(IntConsumer order, Supplier<Optional<ByteBuffer>> tcpInfo, LongSupplier clockNanos) {
        this.order = order;
        this.tcpInfo = tcpInfo;
        this.clockNanos = clockNanos;
    }

    /** The hook's word. */
    void marked(int dscp) {
        confirmed = dscp;
    }

    @Override
    public void setDscp(int dscp) {
        orderedNanos = clockNanos.getAsLong();
        order.accept(dscp);
    }

    @Override
    public boolean isMarked() {
        return confirmed > 0 || clockNanos.getAsLong() - orderedNanos < CONFIRMATION_NANOS;
    }

    /** Nobody would notice a stall of a socket that the agent cannot see, as in a container's own network. */
    @Override
    public boolean isMarkable() {
        return !flight().equals(Flight.CLOSED);
    }

    @Override
    public Flight flight() {
        return confirmed == Events.UNMARKABLE
                ? Flight.CLOSED
                : tcpInfo.get()
                        .map(info -> tcp.read(info, clockNanos.getAsLong()))
                        .orElse(Flight.CLOSED);
    }
}
