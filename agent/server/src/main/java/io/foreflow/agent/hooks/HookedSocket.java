package io.foreflow.agent.hooks;

import io.foreflow.agent.marks.SocketMarks;
import io.foreflow.agent.marks.SocketMarks.Flight;
import io.foreflow.agent.marks.TcpInfoReader;
import io.foreflow.common.model.Steering;
import io.foreflow.hook.protocol.Events;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/** A socket in a hooked server. The hook sets its mark, and the kernel says how its bytes fare. */
final class HookedSocket implements SocketMarks.Socket {
    /** A mark that the hook has not confirmed by then counts as taken off. */
    static final long CONFIRMATION_NANOS = 100_000_000;

    /** Most reviews find the lease's end where it was, but for rounding, and need tell the kernel nothing. */
    private static final long SAME_END_NANOS = 2_000_000;

    final int clientHost;

    private final Paths paths;
    private final InetSocketAddress server;
    private final InetSocketAddress client;
    private final IntConsumer order;
    private final LongSupplier clockNanos;
    private final TcpInfoReader tcp = new TcpInfoReader();

    private Optional<SocketMarks.Mark> mark = Optional.empty();
    private long orderedNanos;
    private long expiresNanos;
    private int confirmed;
    /** The mark that the kernel allows until {@link #expiresNanos}. */
    private int renewed;
    /** A paused server still has its old mark, which a new leader's lease must not bring back. */
    private boolean awaitsUnmarking;

    HookedSocket(
            Paths paths,
            InetSocketAddress server,
            InetSocketAddress client,
            IntConsumer order,
            LongSupplier clockNanos) {
        this.paths = paths;
        this.server = server;
        this.client = client;
        this.clientHost = paths.hostOf(client);
        this.order = order;
        this.clockNanos = clockNanos;
    }

    void steer(Steering steering) {
        mark = mark.or(() -> paths.marksTo(clientHost).map(marks -> marks.on(this, paths.rackOf(clientHost))));
        mark.ifPresent(present -> present.steer(steering, clockNanos.getAsLong()));
    }

    void closed() {
        mark.ifPresent(SocketMarks.Mark::forget);
    }

    /** The hook's word. */
    void marked(int dscp) {
        confirmed = dscp;
        awaitsUnmarking = false;
    }

    @Override
    public void setDscp(int dscp) {
        orderedNanos = clockNanos.getAsLong();
        awaitsUnmarking = dscp == 0 && confirmed > 0;
        if (dscp == 0) {
            renewed = 0;
            paths.endMark(server, client);
        }
        order.accept(dscp);
    }

    @Override
    public boolean renewMark(int dscp) {
        long nowNanos = clockNanos.getAsLong();
        int millis = paths.marksMillis(nowNanos);
        long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(millis);
        if (dscp != renewed || Math.abs(endNanos - expiresNanos) > SAME_END_NANOS) {
            expiresNanos = endNanos;
            renewed = !awaitsUnmarking && paths.renewMark(server, client, millis, dscp) ? dscp : 0;
        }
        return renewed != 0;
    }

    @Override
    public boolean isMarked() {
        long nowNanos = clockNanos.getAsLong();
        return nowNanos - expiresNanos <= 0 && (confirmed > 0 || nowNanos - orderedNanos < CONFIRMATION_NANOS);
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
                : paths.tcpInfo(server, client)
                        .map(info -> tcp.read(info, clockNanos.getAsLong()))
                        .orElse(Flight.CLOSED);
    }
}
