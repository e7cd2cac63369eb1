package io.foreflow.lab.simulator.fetch;

import io.foreflow.common.model.Block;
import io.foreflow.common.model.Shuffle;
import java.util.List;

/** One host as the job framework meets it. The hub calls these, and they take effect in the host's zone, in order. */
public final class Server {
    private final int host;
    private final Rack rack;
    private final Gate gate;

    public Server(int host, Rack rack, Gate gate) {
        this.host = host;
        this.rack = rack;
        this.gate = gate;
    }

    /** The hub hears of the delivery. */
    public BlockFetch fetch(Output output, int reducer, long sizeBytes, Runnable onDelivery) {
        BlockFetch fetch = new BlockFetch(rack, gate, output, reducer, sizeBytes, onDelivery);
        rack.fromHub().execute(fetch::arrive);
        return fetch;
    }

    public void abort(BlockFetch fetch) {
        rack.fromHub().execute(fetch::abort);
    }

    public void write(Output output) {
        rack.fromHub().execute(() -> gate.outputWritten(output));
    }

    public void remove(Output output) {
        rack.fromHub().execute(() -> {
            gate.outputRemoved(output);
            uncache(output);
        });
    }

    public void launchReducer(Shuffle shuffle, int partition) {
        rack.fromHub().execute(() -> gate.reducerLaunched(shuffle, partition));
    }

    /** Its agent and its cache start afresh, and find these files. Abort its fetches first. */
    public void restart(List<Output> outputs) {
        rack.fromHub().execute(() -> {
            rack.cache(host).abortReads();
            outputs.forEach(this::uncache);
            gate.restarted();
            outputs.forEach(gate::outputWritten);
        });
    }

    private void uncache(Output output) {
        rack.cache(host).drop(new Block(output, 0, output.partitions()));
    }
}
