package io.foreflow.lab.simulator.fetch;

import io.foreflow.agent.scheduler.HoldLimit;
import io.foreflow.lab.simulator.clock.Clock;
import io.foreflow.lab.simulator.clock.Timer;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.List;

/** The connections to one host's shuffle server. Clients close those that stay silent. The host's zone owns it. */
final class Connections {
    private final Rack rack;
    private final Gate gate;
    private final Clock clock;
    private final long timeoutNanos;
    private final Long2ObjectMap<Connection> byClient = new Long2ObjectOpenHashMap<>();
    /** One serves them all. It is set for the first that could time out, and so fires only every minute or two. */
    private final Timer watchdog;
    /** Likewise, for the first request that could reach the {@link HoldLimit}. */
    private final Timer holdWatch;

    Connections(Rack rack, Gate gate, long timeoutNanos) {
        this.rack = rack;
        this.gate = gate;
        this.clock = rack.zone().clock();
        this.timeoutNanos = timeoutNanos;
        this.watchdog = clock.timer(this::closeSilent);
        this.holdWatch = clock.timer(this::reportLongHolds);
    }

    /** A request has come for this block and those after it. */
    void arrive(BlockFetch first, long client) {
        Connection connection = byClient.get(client);
        if (connection == null) {
            connection = new Connection(this, client);
            byClient.put(client, connection);
        }
        connection.activeNanos = clock.nowNanos();
        if (!watchdog.isSet()) {
            watchdog.setIn(timeoutNanos);
        }
        if (!holdWatch.isSet()) {
            holdWatch.setIn(HoldLimit.nanosFor(first));
        }
        first.output().setCalled(true);
        for (BlockFetch fetch = first; fetch != null; fetch = fetch.next) {
            join(connection, fetch);
        }
    }

    void release(BlockFetch allowed) {
        Connection connection = allowed.socket();
        allowed.allowed = true;
        for (BlockFetch fetch = allowed;
                fetch != null && fetch.allowed && !fetch.released && !fetch.waitsForPrevious();
                fetch = fetch.next) {
            fetch.released = true;
            rack.watcher.released(fetch, clock.nowNanos());
            connection.released.add(fetch);
            if (connection.released.size() == 1) {
                connection.activeNanos = clock.nowNanos();
                fetch.send();
            }
        }
    }

    /** The block has been sent, or its request is given up. */
    void end(BlockFetch fetch, boolean complete) {
        Connection connection = fetch.socket();
        if (!connection.open.remove(fetch)) {
            return;
        }
        if (fetch.moving) {
            connection.activeNanos = clock.nowNanos();
        }
        boolean wasSending = fetch.sender != null;
        connection.released.remove(fetch);
        if (connection.open.isEmpty()) {
            byClient.remove(connection.client);
        }
        if (complete) {
            fetch.output().sentTo.set(fetch.reducer());
        }
        rack.closed(fetch);

        gate.ended(fetch, complete);
        if (wasSending && connection.isBusy()) {
            connection.beingSent().send();
        }
    }

    /** From the last block to the first, so that the server starts on none of them. */
    void abort(BlockFetch first) {
        if (first.next != null) {
            abort(first.next);
        }
        end(first, false);
    }

    void progressed(BlockFetch fetch) {
        gate.progressed(fetch);
    }

    void heldBackChanged(BlockFetch fetch) {
        gate.heldBackChanged(fetch);
    }

    void movingChanged(BlockFetch fetch) {
        fetch.socket().activeNanos = clock.nowNanos();
    }

    /** In order of arrival. */
    List<BlockFetch> fetches() {
        return byClient.values().stream()
                .flatMap(connection -> connection.open.stream())
                .sorted(Comparator.comparingLong(fetch -> fetch.arrivalNanos))
                .toList();
    }

    /** Those that have been released, and on each connection in the order in which they are sent. */
    List<BlockFetch> atServer() {
        return byClient.values().stream()
                .flatMap(connection -> connection.released.stream())
                .toList();
    }

    int count() {
        return byClient.size();
    }

    private void join(Connection connection, BlockFetch fetch) {
        fetch.connection = connection;
        connection.open.add(fetch);
        fetch.arrivalNanos = clock.nowNanos();
        rack.arrived(fetch);

        gate.requested(fetch);
    }

    private void reportLongHolds() {
        List<BlockFetch> held =
                fetches().stream().filter(fetch -> !fetch.released).toList();
        for (BlockFetch fetch : held) {
            long leftNanos = fetch.arrivalNanos + HoldLimit.nanosFor(fetch) - clock.nowNanos();
            if (leftNanos > 0) {
                holdWatch.setIn(leftNanos);
                return;
            }
            gate.heldTooLong(fetch);
        }
    }

    private void closeSilent() {
        long silentMaxNanos = 0;
        for (Connection connection : List.copyOf(byClient.values())) {
            // The hook keeps a connection alive while all of its requests are held.
            long silentNanos =
                    connection.isMoving() || !connection.isBusy() ? 0 : clock.nowNanos() - connection.activeNanos;
            if (silentNanos >= timeoutNanos) {
                close(connection);
            } else {
                silentMaxNanos = Math.max(silentMaxNanos, silentNanos);
            }
        }
        if (!byClient.isEmpty()) {
            watchdog.setIn(timeoutNanos - silentMaxNanos);
        }
    }

    private void close(Connection connection) {
        rack.timeouts++;
        connection.released.clear();
        for (BlockFetch fetch : List.copyOf(connection.open)) {
            end(fetch, false);
            rack.toHub().execute(fetch.listener::timedOut);
        }
    }
}
