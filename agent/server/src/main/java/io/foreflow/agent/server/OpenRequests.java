package io.foreflow.agent.server;

import io.foreflow.agent.frameworks.Request;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.server.ServedFetch.Stage;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One connection's open requests: first those that the server has, then those that are held. */
final class OpenRequests {
    /** How far back in the queue a more urgent stream is looked for. */
    private static final int OVERTAKING_REACH = 64;

    private final ArrayDeque<OpenRequest> sent = new ArrayDeque<>(2);
    private final ArrayDeque<OpenRequest> held = new ArrayDeque<>(2);
    private long owedBytes;
    private boolean mayReorder;

    void hold(OpenRequest ticket) {
        held.add(ticket);
        mayReorder = true;
    }

    /** The first fetch of the request that would be sent next. */
    @Nullable
    ServedFetch next() {
        return held.isEmpty() ? null : held.getFirst().first();
    }

    OpenRequest sendNext() {
        OpenRequest ticket = held.removeFirst();
        sent.add(ticket);
        owedBytes += ticket.sizeBytes();
        mayReorder = true;
        return ticket;
    }

    /** Answers come in order, so it is nearly always the first. */
    @Nullable
    OpenRequest findSent(Request request) {
        for (OpenRequest ticket : sent) {
            if (ticket.request() == request) {
                return ticket;
            }
        }
        return null;
    }

    void answered(OpenRequest ticket) {
        sent.remove(ticket);
    }

    /** Forgets the requests that were sent, and returns them. */
    List<OpenRequest> giveUpSent() {
        List<OpenRequest> all = List.copyOf(sent);
        sent.clear();
        return all;
    }

    /** These bytes have come, or never will. */
    void settle(long bytes) {
        owedBytes -= bytes;
    }

    /** What the server has yet to send. */
    long owedBytes() {
        return owedBytes;
    }

    /** What it has yet to send before it begins on its last request. Needs at least two. */
    long owedBeforeLastBytes() {
        return owedBytes - sent.getLast().sizeBytes();
    }

    int countSent() {
        return sent.size();
    }

    int countHeld() {
        return held.size();
    }

    int count() {
        return sent.size() + held.size();
    }

    Stream<ServedFetch> fetches() {
        return Stream.concat(sent.stream(), held.stream()).flatMap(ticket -> ticket.fetches().stream());
    }

    /** All the tasks of a Spark executor share a connection, so one job's large block can stand before another's. */
    void bringMostUrgentForward(HostScheduler scheduler) {
        if (!mayReorder || held.size() < 2) {
            return;
        }
        mayReorder = false;
        OpenRequest best = held.getFirst();
        Set<Long> streams = new HashSet<>();
        Iterator<OpenRequest> queue = held.iterator();
        for (int seen = 0; seen < OVERTAKING_REACH && queue.hasNext(); seen++) {
            OpenRequest ticket = queue.next();
            if (streams.add(ticket.request().stream())
                    && seen > 0
                    && scheduler.givesWay(best.first(), ticket.first())) {
                best.first().stage = Stage.QUEUED;
                best = ticket;
            }
        }
        held.remove(best);
        held.addFirst(best);
    }
}
