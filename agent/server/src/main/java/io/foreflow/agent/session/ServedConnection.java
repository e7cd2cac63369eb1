package io.foreflow.agent.session;

import io.foreflow.agent.measure.ConnectionMeter;
import io.foreflow.agent.measure.Wait;
import io.foreflow.agent.scheduler.Connection;
import io.foreflow.agent.scheduler.HoldLimit;
import io.foreflow.common.model.Steering;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One connection to a shuffle server, which an executor's tasks may share. It is the book of the fetches that are held and
 * of those that the server has. It need not keep them in order, since the hook does.
 */
public final class ServedConnection {
    /**
     * A fetch ends when its last byte has been written, and from then on nobody revises its class. Later jobs may take
     * the classes above it and starve those bytes, and with them their reducer. So they keep it only for this long.
     */
    private static final long LAST_BYTES_STEERED_NANOS = 500_000_000;

    public final ConnectionMeter meter;

    final Session session;
    final int clientHost;

    /** What the scheduler keeps of it. */
    final Connection scheduled = new Connection();

    /** In order of arrival. */
    final ReferenceLinkedOpenHashSet<ServedFetch> held = new ReferenceLinkedOpenHashSet<>(2);

    /** In the order in which the server got them, and so answers them. */
    final ReferenceLinkedOpenHashSet<ServedFetch> sent = new ReferenceLinkedOpenHashSet<>(2);

    boolean isHeldBack;

    private final Consumer<Steering> socket;

    /** The fetch that is being answered or, for as long as the socket keeps its steering, the one that was last. */
    private @Nullable ServedFetch steered;

    private long answeredNanos;
    private boolean wasHeldBack;

    /**
     * @param clientHost its number in the topology, or {@link io.foreflow.agent.scheduler.Fetch#UNKNOWN_HOST}
     * @param socket sets the path and class of all that the server sends from then on
     */
    public ServedConnection(Session session, int clientHost, Consumer<Steering> socket) {
        this.session = session;
        this.clientHost = clientHost;
        this.socket = socket;
        this.meter = session.meter().connected(clientHost);
    }

    /** Whether the answers go only as fast as the client takes them. The scheduler hears at the next tick, which smooths that. */
    public void heldBack(boolean heldBack) {
        isHeldBack = heldBack;
        meter.pacedBy(heldBack ? Wait.SENDING : Wait.READING, session.nowNanos());
    }

    void requested(ServedFetch fetch) {
        held.add(fetch);
        session.busy.add(this);
        session.scheduler().requested(fetch, session.heard());
    }

    /** The server has its request. The scheduler's actions come here, so this must not call the scheduler. */
    void went(ServedFetch fetch) {
        held.remove(fetch);
        sent.add(fetch);
        fetch.timing.sent(session.nowNanos());
        if (sent.size() == 1) {
            steerFor(fetch);
        }
    }

    /** A hook does not see an answer begin. But a server answers in order, so it is at the oldest request that it has. */
    void runOldest() {
        if (!sent.isEmpty()) {
            run(sent.first());
        }
    }

    void progressed(ServedFetch fetch, long soFarBytes) {
        run(fetch);
        long bytes = Math.max(0, soFarBytes - fetch.sentBytes);
        fetch.sentBytes += bytes;
        session.counts().servedBytes += bytes;
        session.scheduler().progressed(fetch, bytes, session.heard());
    }

    void ended(ServedFetch fetch, boolean complete) {
        sent.remove(fetch);
        answeredNanos = session.nowNanos();
        fetch.timing.ended(fetch.sentBytes, fetch.wasReadAhead(), answeredNanos);
        session.scheduler().ended(fetch, complete, session.heard());
    }

    void steer(ServedFetch fetch, Steering steering) {
        fetch.steering = steering;
        if (fetch == steered) {
            steerFor(fetch);
        }
    }

    Stream<ServedFetch> fetches() {
        return Stream.concat(sent.stream(), held.stream());
    }

    /** The first that the server has, and the first that is held. */
    Stream<ServedFetch> firstFetches() {
        return Stream.of(sent, held).filter(fetches -> !fetches.isEmpty()).map(ReferenceLinkedOpenHashSet::first);
    }

    /** Returns whether it needs another tick. */
    boolean tick() {
        releaseOverdue();
        runOldest();
        if (isHeldBack || wasHeldBack) {
            // Answers come in order, so a client with no room holds back every fetch that the server has.
            for (ServedFetch fetch : sent) {
                if (fetch.isRunning && fetch.isHeldBack != isHeldBack) {
                    fetch.isHeldBack = isHeldBack;
                    session.scheduler().heldBack(fetch, isHeldBack, session.heard());
                }
            }
        }
        wasHeldBack = isHeldBack;
        if (steered != null && sent.isEmpty() && session.nowNanos() - answeredNanos >= LAST_BYTES_STEERED_NANOS) {
            socket.accept(Steering.DEFAULT);
            steered = null;
        }
        return steered != null || !held.isEmpty();
    }

    /** All are overdue once the agent has stopped acting. */
    private void releaseOverdue() {
        while (!held.isEmpty()) {
            ServedFetch oldest = held.first();
            long heldNanos = session.nowNanos() - oldest.arrivalNanos;
            if (session.isActive() && heldNanos < HoldLimit.nanosFor(oldest)) {
                return;
            }
            oldest.owner.release(oldest.chunk);
            if (session.isActive()) {
                session.heldTooLong(heldNanos);
                noteRunning(oldest);
            }
        }
    }

    private void run(ServedFetch fetch) {
        noteRunning(fetch);
        if (fetch != steered) {
            steerFor(fetch);
        }
    }

    private void noteRunning(ServedFetch fetch) {
        if (!fetch.isRunning) {
            fetch.isRunning = true;
            session.scheduler().started(fetch, session.heard());
        }
    }

    private void steerFor(ServedFetch fetch) {
        steered = fetch;
        socket.accept(session.isActive() ? fetch.steering : Steering.DEFAULT);
    }
}
