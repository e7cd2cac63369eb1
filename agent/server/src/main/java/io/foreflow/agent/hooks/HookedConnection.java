package io.foreflow.agent.hooks;

import io.foreflow.agent.marks.SocketMarks;
import io.foreflow.agent.measure.Wait;
import io.foreflow.agent.session.ServedConnection;
import io.foreflow.agent.session.Session;
import io.foreflow.agent.session.Source;
import io.foreflow.common.model.Steering;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.Optional;
import java.util.Set;

/** One of a hooked server's connections. */
final class HookedConnection implements Source {
    final ServedConnection served;
    final HookedSocket socket;
    final Set<HookedStream> streams = new ReferenceLinkedOpenHashSet<>(2);

    private final Session session;
    private final Paths paths;
    private final int clientHost;
    private Optional<SocketMarks.Mark> mark = Optional.empty();
    private boolean heldBack;
    private boolean closed;

    HookedConnection(Session session, Paths paths, int clientHost, HookedSocket socket) {
        this.paths = paths;
        this.clientHost = clientHost;
        this.socket = socket;
        this.session = session;
        this.served = session.connected(clientHost, this);
    }

    void heldBack(boolean held) {
        heldBack = held;
        served.answers().heldBack(held);
        served.meter().pacedBy(held ? Wait.SENDING : Wait.READING, session.nowNanos());
    }

    /** Its streams have ended. */
    void close() {
        served.closed();
        mark.ifPresent(SocketMarks.Mark::forget);
        closed = true;
    }

    @Override
    public void steer(Steering steering) {
        if (!closed) {
            mark = mark.or(() -> paths.marksTo(clientHost).map(marks -> marks.on(socket)));
            mark.ifPresent(present -> present.steer(steering, session.nowNanos()));
        }
    }

    @Override
    public void flush() {
        served.answers().startOldest();
    }

    @Override
    public boolean isFree() {
        return !heldBack;
    }
}
