package io.foreflow.agent.measure;

import io.foreflow.common.model.Block;
import java.util.HashMap;
import java.util.Map;

/** Measures one connection from an executor, whose tasks share it. */
public final class ConnectionMeter {
    /** A reducer is known by the first partition that it asks for. */
    record ReducerId(long shuffle, int partition) {
        static ReducerId of(Block block) {
            return new ReducerId(block.output().shuffle().key(), block.firstPartition());
        }
    }

    final FetchMeter host;
    final int clientHost;
    boolean isTimed = true;

    private final Map<ReducerId, WaitingReducer> reducers = new HashMap<>();
    /** Of the reducers that wait only for the reply that lets them ask. */
    private final Map<ReducerId, FetchTiming> openings = new HashMap<>();

    private int fetchesWithServer;
    private Wait pace = Wait.READING;

    ConnectionMeter(FetchMeter host, int clientHost) {
        this.clientHost = clientHost;
        this.host = host;
    }

    /** The server has accepted a call for blocks from this one on. Its reply goes behind the blocks that it already has to send. */
    public void opening(Block first, long nowNanos) {
        ReducerId id = ReducerId.of(first);
        if (fetchesWithServer > 0 && !reducers.containsKey(id)) {
            FetchTiming opening = begin(id, first, false, nowNanos);
            openings.put(id, opening);
            opening.opening(nowNanos);
        }
    }

    /** {@code managed} says whether the agent schedules the fetch, or only watches it. */
    public FetchTiming arrived(Block block, boolean managed, long nowNanos) {
        ReducerId id = ReducerId.of(block);
        FetchTiming fetch = begin(id, block, managed, nowNanos);
        FetchTiming opening = openings.remove(id);
        if (opening != null) {
            opening.opened(nowNanos);
        }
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

    void wentToServer() {
        fetchesWithServer++;
    }

    void leftServer(long nowNanos) {
        if (--fetchesWithServer == 0) {
            openings.values().forEach(opening -> opening.opened(nowNanos));
            openings.clear();
        }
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

    void sample(long nowNanos) {
        reducers.values().forEach(reducer -> reducer.sample(nowNanos));
    }

    private FetchTiming begin(ReducerId id, Block block, boolean managed, long nowNanos) {
        WaitingReducer reducer = reducers.get(id);
        if (reducer == null) {
            reducer = new WaitingReducer(
                    this, id, host.account(block.output().shuffle().name(), nowNanos), nowNanos);
            reducers.put(id, reducer);
            host.waiting.add(this);
        }
        FetchTiming fetch = new FetchTiming(reducer, block.output().disk(), managed, nowNanos);
        reducer.add(fetch, nowNanos);
        return fetch;
    }
}
