package io.foreflow.agent.hooks;

import io.foreflow.agent.marks.SocketMarks;
import io.foreflow.agent.marks.SocketMarks.Flight;
import io.foreflow.agent.marks.TcpInfoReader;
import io.foreflow.common.model.Steering;
import io.foreflow.hook.protocol.Events;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/** A socket in a hooked server. The hook sets its mark, and the kernel says how its bytes fare. */
final class HookedSocket implements SocketMarks.Socket {
    /** A mark that the hook has not confirmed by then counts as taken off. */
    static final long CONFIRMATION_NANOS = 100_000_000;

    final InetSocketAddress server;
    final int clientHost;

    private final Paths paths;
    private final ServerMarks serverMarks;
    private final InetSocketAddress client;
    private final IntConsumer order;
    private final LongSupplier clockNanos;
    private final TcpInfoReader tcp = new TcpInfoReader();

    private Optional<SocketMarks.Mark> mark = Optional.empty();
    private long orderedNanos;
    private int ordered;
    private int confirmed;

    HookedSocket(
            Paths paths,
            ServerMarks serverMarks,
            InetSocketAddress server,
            InetSocketAddress client,
            IntConsumer order,
            LongSupplier clockNanos) {
        this.paths = paths;
        this.serverMarks = serverMarks;
        this.server = server;
        this.client = client;
        this.clientHost = paths.hostOf(client);
        this.order = order;
        this.clockNanos = clockNanos;
        paths.countConnections(server.getPort(), 1);
    }

    void steer(Steering steering) {
        mark = mark.or(() -> paths.marksTo(clientHost).map(marks -> marks.on(this, paths.rackOf(clientHost))));
        mark.ifPresent(present -> present.steer(steering, clockNanos.getAsLong()));
    }

    void closed() {
        paths.countConnections(server.getPort(), -1);
        mark.ifPresent(SocketMarks.Mark::forget);
    }

    /** The hook's word. */
    void marked(int dscp) {
        confirmed = dscp;
        noteIfUnmarked();
    }

    @Override
    public void setDscp(int dscp) {
        orderedNanos = clockNanos.getAsLong();
        ordered = dscp;
        noteIfUnmarked();
        order.accept(dscp);
    }

    private void noteIfUnmarked() {
        if (ordered == 0 && mark.isPresent()) {
            serverMarks.unmarked(this, confirmed > 0, clockNanos.getAsLong());
        }
    }

    @Override
    public boolean renewMark(int dscp) {
        return paths.isSteered(client) && serverMarks.allow(this, dscp, clockNanos.getAsLong());
    }

    @Override
    public boolean isMarked() {
        long nowNanos = clockNanos.getAsLong();
        return serverMarks.hasTime(this, nowNanos) && (confirmed > 0 || nowNanos - orderedNanos < CONFIRMATION_NANOS);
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
