package io.foreflow.agent.measure;

import io.foreflow.agent.scheduler.Fetch;
import java.util.ArrayDeque;

/**
 * A reducer while it has fetches open, or on their way, on one connection. Time is counted for the reducer and not for each fetch, since a
 * reducer that asks for a hundred blocks at once waits only once.
 */
final class WaitingReducer {
    final ConnectionMeter connection;
    final ShuffleAccount account;

    private final ConnectionMeter.ReducerId id;
    /** In order of arrival. The first is always open; later ones may have ended. */
    private final ArrayDeque<FetchTiming> fetches = new ArrayDeque<>(4);

    /** Those of whose requests the server has yet to hear some. */
    private int unaskedStreams;

    /** Of the oldest fetch, or of the last one. */
    private int disk;

    private int sent;
    private Wait wait = Wait.HELD;
    private long sinceNanos;

    WaitingReducer(
            ConnectionMeter connection, ConnectionMeter.ReducerId id, ShuffleAccount account, int disk, long nowNanos) {
        this.disk = disk;
        this.connection = connection;
        this.id = id;
        this.account = account;
        this.sinceNanos = nowNanos;
        account.waiting[wait.ordinal()]++;
    }

    void add(FetchTiming fetch, long nowNanos) {
        fetches.add(fetch);
        update(nowNanos);
    }

    void sent(long nowNanos) {
        sent++;
        update(nowNanos);
    }

    void remove(FetchTiming fetch, long nowNanos) {
        sent -= fetch.sent ? 1 : 0;
        update(nowNanos);
        while (!fetches.isEmpty() && fetches.getFirst().ended) {
            fetches.removeFirst();
        }
        connection.busyNanos = nowNanos;
        if (fetches.isEmpty() && unaskedStreams > 0) {
            update(nowNanos);
        }
        stopIfOver();
    }

    boolean hasFetches() {
        return !fetches.isEmpty();
    }

    void streamOpened(long nowNanos) {
        unaskedStreams++;
        update(nowNanos);
    }

    void streamAsked(long nowNanos) {
        if (unaskedStreams > 0) {
            update(nowNanos);
            unaskedStreams--;
            stopIfOver();
        }
    }

    void giveUpStreams() {
        unaskedStreams = 0;
        stopIfOver();
    }

    private void stopIfOver() {
        if (fetches.isEmpty() && unaskedStreams == 0) {
            account.waiting[wait.ordinal()]--;
            connection.stoppedWaiting(id);
        }
    }

    void sample(long nowNanos) {
        update(nowNanos);
        fetches.stream()
                .filter(fetch -> !fetch.sent && !fetch.ended)
                .findFirst()
                .ifPresent(oldest -> connection.host.held(nowNanos - oldest.arrivedNanos));
    }

    /** Books the time since the last call to the oldest fetch's disk, and notes what the reducer waits for now. */
    void update(long nowNanos) {
        disk = fetches.isEmpty() ? disk : fetches.getFirst().disk;
        connection.host.waited(account, wait, disk, Math.max(0, nowNanos - sinceNanos), nowNanos);
        if (wait == Wait.SENDING && connection.clientHost != Fetch.UNKNOWN_HOST && nowNanos - sinceNanos > 0) {
            account.receivers.add(connection.clientHost, nowNanos - sinceNanos);
        }
        sinceNanos = nowNanos;
        account.waiting[wait.ordinal()]--;
        wait = hasFetches() && sent == 0 && connection.pace() == Wait.READING ? Wait.HELD : connection.pace();
        account.waiting[wait.ordinal()]++;
    }
}
