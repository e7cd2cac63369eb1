package io.foreflow.lab.simulator.fetch;

import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.scenario.Fetcher;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One host as the job framework meets it. The hub calls these, and they take effect in the host's zone, in order. */
public final class Server {
    private final int host;
    private final Rack rack;
    private final Gate gate;
    private final Fetcher fetcher;
    private final Connections connections;

    public Server(int host, Rack rack, Gate gate, Fetcher fetcher) {
        this.host = host;
        this.rack = rack;
        this.gate = gate;
        this.fetcher = fetcher;
        this.connections = new Connections(rack, gate, fetcher.timeout().toNanos());
    }

    /** Asks for one reducer's block of each output. Returns the first, which stands for the request. */
    public BlockFetch request(Output[] outputs, int reducer, BlockFetch.Listener listener) {
        BlockFetch first = new BlockFetch(rack, outputs[0], reducer, listener);
        BlockFetch last = first;
        for (int i = 1; i < outputs.length; i++) {
            BlockFetch next = new BlockFetch(rack, outputs[i], reducer, listener);
            next.previous = last;
            last.next = next;
            last = next;
        }
        rack.fromHub()
                .execute(() ->
                        connections.arrive(first, fetcher.client(first.output().job(), reducer)));
        return first;
    }

    /** Gives up whatever is left of a request. */
    public void abort(BlockFetch first) {
        rack.fromHub().execute(() -> connections.abort(first));
    }

    /** What is open or takes memory here, by name. Ask only while its zone stands still. */
    public Map<String, Long> held() {
        Map<String, Long> held = new TreeMap<>(gate.held());
        held.put("connections", (long) connections.count());
        held.put("bytes read ahead", rack.cache(host).usedBytes());
        held.values().removeIf(amount -> amount == 0);
        return held;
    }

    public void write(Output output) {
        rack.fromHub().execute(() -> gate.outputWritten(output));
    }

    public void remove(Output output) {
        rack.fromHub().execute(() -> {
            gate.outputRemoved(output);
            rack.cache(host).delete(output.file);
        });
    }

    public void launchReducer(Shuffle shuffle, int partition) {
        rack.fromHub().execute(() -> gate.reducerLaunched(shuffle, partition));
    }

    /** Its agent and its cache start afresh, and find these files. Abort its fetches first. */
    public void restart(List<Output> outputs) {
        rack.fromHub().execute(() -> {
            rack.cache(host).clear();
            outputs.forEach(output -> output.setCalled(false));
            gate.restarted();
            outputs.forEach(gate::outputWritten);
        });
    }
}
