package io.foreflow.lab.simulator.jobs;

import io.foreflow.lab.scenario.Fetcher;
import io.foreflow.lab.simulator.fetch.BlockFetch;
import io.foreflow.lab.simulator.fetch.Output;
import io.foreflow.lab.simulator.fetch.Server;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/** What one reducer wants of one server at once, through every attempt to get it. The blocks come in order. */
final class BlockRequest {
    final int serverHost;

    private final Reducer reducer;
    private final JobRunner night;
    private final Server server;
    private final IntList maps;
    private int received;
    private int retries;
    private boolean abandoned;
    /** Null while it waits to retry. */
    private @Nullable Attempt attempt;

    BlockRequest(Reducer reducer, IntList maps) {
        this.reducer = reducer;
        this.night = reducer.night;
        this.maps = maps;
        this.serverHost = reducer.running.job.mapHost(maps.getInt(0));
        this.server = night.server(serverHost);
    }

    /** Asks for the blocks that have not come. */
    void send() {
        Output[] outputs = new Output[maps.size() - received];
        for (int i = 0; i < outputs.length; i++) {
            outputs[i] = reducer.running.output(maps.getInt(received + i));
        }
        attempt = new Attempt(outputs);
    }

    void abort() {
        abandoned = true;
        disconnect();
    }

    /** Returns whether an attempt was under way. */
    boolean disconnect() {
        Attempt last = attempt;
        attempt = null;
        if (last != null) {
            server.abort(last.first);
        }
        return last != null;
    }

    /** Its connection was lost. */
    void retryLater() {
        if (disconnect()) {
            waitToRetry();
        }
    }

    private void waitToRetry() {
        night.clock.after(night.framework.fetcher().retryWait().toNanos(), this::retry);
    }

    private void retry() {
        if (abandoned) {
            return;
        }
        if (reducer.isFrozen()) {
            waitToRetry();
        } else if (retries++ < Fetcher.RETRIES) {
            night.countRetry();
            send();
        } else {
            reducer.fail(serverHost);
        }
    }

    /** Word of an attempt may still be in the post when it is given up, and then counts for nothing. */
    private final class Attempt implements BlockFetch.Listener {
        final BlockFetch first;

        Attempt(Output[] outputs) {
            first = server.request(outputs, reducer.partition, reducer.host(), this);
        }

        @Override
        public void delivered() {
            if (attempt == this) {
                reducer.received(reducer.running.job.blockBytes(maps.getInt(received++), reducer.partition));
                if (received == maps.size()) {
                    attempt = null;
                    reducer.answered(BlockRequest.this);
                }
            }
        }

        @Override
        public void timedOut() {
            if (attempt == this) {
                retryLater();
            }
        }
    }
}
