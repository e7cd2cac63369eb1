package io.foreflow.agent.measure;

import io.foreflow.common.model.Block;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** Measures one connection from an executor, whose tasks share it. */
public final class ConnectionMeter {
    /** A reducer is known by the first partition that it asks for. */
    record ReducerId(long shuffle, int partition) {}

    /** A client that has asked for nothing in this time, with no fetch open, is not waiting for its streams. */
    private static final long IDLE_NANOS = 500_000_000;

    /** When a stream last began or a fetch ended. */
    long busyNanos;

    final FetchMeter host;
    final int clientHost;
    boolean isTimed = true;

    private final Map<ReducerId, WaitingReducer> reducers = new HashMap<>();
    private Wait pace = Wait.READING;

    ConnectionMeter(FetchMeter host, int clientHost) {
        this.clientHost = clientHost;
        this.host = host;
    }

    /**
     * A stream has been opened, whose client asks for all of its blocks at once. The server may hear of them much later, since
     * replies and requests queue behind the blocks that it is sending. Give the result the time when it has, or the stream ends.
     */
    public LongConsumer awaitsRequests(Block first, long nowNanos) {
        busyNanos = nowNanos;
        WaitingReducer reducer = reducerOf(first, nowNanos);
        reducer.streamOpened(nowNanos);
        return reducer::streamAsked;
    }

    /** {@code managed} says whether the agent schedules the fetch, or only watches it. */
    public FetchTiming arrived(Block block, boolean managed, long nowNanos) {
        WaitingReducer reducer = reducerOf(block, nowNanos);
        FetchTiming fetch = new FetchTiming(reducer, block.output().disk(), managed, nowNanos);
        reducer.add(fetch, nowNanos);
        if (!managed) {
            // It is passed on in this turn of the loop, which is no hold however busy the machine is.
            fetch.sent(nowNanos);
            host.observed(block);
        }
        return fetch;
    }

    /**
     * Says what sets the pace of the server's answers from now on: the server itself ({@code READING}), the agent
     * ({@code HELD}), or a client that takes no more ({@code SENDING}).
     */
    public void pacedBy(Wait wait, long nowNanos) {
        if (wait != pace) {
            pace = wait;
            for (WaitingReducer reducer : reducers.values()) {
                reducer.update(nowNanos);
            }
        }
    }

    /** Its source hears of a fetch only when that is over, so it takes no time here, and must not count as one that took none. */
    public void untimed() {
        isTimed = false;
    }

    void stoppedWaiting(ReducerId reducer) {
        reducers.remove(reducer);
        if (reducers.isEmpty()) {
            host.waiting.remove(this);
        }
    }

    Wait pace() {
        return pace;
    }

    boolean isIdle(long nowNanos) {
        return nowNanos - busyNanos >= IDLE_NANOS && reducers.values().stream().noneMatch(WaitingReducer::hasFetches);
    }

    void giveUpStreams() {
        List.copyOf(reducers.values()).forEach(WaitingReducer::giveUpStreams);
    }

    void sample(long nowNanos) {
        reducers.values().forEach(reducer -> reducer.sample(nowNanos));
    }

    private WaitingReducer reducerOf(Block block, long nowNanos) {
        ReducerId id = new ReducerId(block.output().shuffle().key(), block.firstPartition());
        WaitingReducer reducer = reducers.get(id);
        if (reducer == null) {
            reducer = new WaitingReducer(
                    this,
                    id,
                    host.account(block.output().shuffle().name(), nowNanos),
                    block.output().disk(),
                    nowNanos);
            reducers.put(id, reducer);
            host.waiting.add(this);
        }
        return reducer;
    }
}
