package io.foreflow.agent.hooks;

import io.foreflow.agent.marks.SocketMarks.Flight;
import io.foreflow.agent.marks.TcpInfoReader;
import io.foreflow.linux.SocketDiagnostics;
import io.foreflow.linux.SocketDiagnostics.Ends;
import java.util.ArrayList;
import java.util.List;

/** The TCP connections of the agent's own network namespace, whichever programs have them. */
final class HostSockets implements Detours.Sockets {
    private final Paths paths;

    /** The listing thread's own. */
    private final SocketDiagnostics listing = new SocketDiagnostics();

    HostSockets(Paths paths) {
        this.paths = paths;
    }

    @Override
    public List<Ends> listSending() {
        List<Ends> sending = new ArrayList<>();
        listing.forEachConnection((ends, info) -> {
            if (TcpInfoReader.isSendingInBulk(info)) {
                sending.add(ends);
            }
        });
        return sending;
    }

    @Override
    public Flight flight(Ends ends, TcpInfoReader reader, long nowNanos) {
        return paths.tcpInfo(ends.local(), ends.peer())
                .map(info -> reader.read(info, nowNanos))
                .orElse(Flight.CLOSED);
    }

    @Override
    public boolean mark(Ends ends, int millis, int dscp) {
        return paths.expiry.mark(ends, millis, dscp);
    }
}
