package io.foreflow.lab.simulator.fetch;

import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.scenario.Fetcher;
import io.foreflow.lab.simulator.clock.Clock;
import io.foreflow.lab.simulator.kernel.Machine;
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

    /** Stands for tasks that read this host's files themselves, past any gate. */
    private final Connections ownTasks;

    public Server(int host, Rack rack, Gate gate, Fetcher fetcher) {
        this.host = host;
        this.rack = rack;
        this.gate = gate;
        this.fetcher = fetcher;
        this.connections = new Connections(rack, gate, fetcher.timeout().toNanos());
        this.ownTasks = new Connections(rack, rack::start, Clock.HORIZON_NANOS);
    }

    /** Asks for one reducer's block of each output. Returns the first, which stands for the request. */
    public BlockFetch request(Output[] outputs, int reducer, int destination, BlockFetch.Listener listener) {
        BlockFetch first = new BlockFetch(rack, outputs[0], reducer, destination, listener);
        BlockFetch last = first;
        for (int i = 1; i < outputs.length; i++) {
            BlockFetch next = new BlockFetch(rack, outputs[i], reducer, destination, listener);
            next.previous = last;
            last.next = next;
            last = next;
        }
        Connections way = fetcher == Fetcher.SPARK_SQL && first.destination() == host ? ownTasks : connections;
        rack.fromHub()
                .execute(() -> way.arrive(first, fetcher.client(first.output().job(), reducer, destination)));
        return first;
    }

    /** Gives up whatever is left of a request. */
    public void abort(BlockFetch first) {
        rack.fromHub().execute(() -> first.socket().owner.abort(first));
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

    public void killAgent() {
        rack.fromHub().execute(() -> gate.died(connections.fetches()));
    }

    /** A new agent finds these files. */
    public void restartAgent(List<Output> outputs) {
        rack.fromHub().execute(() -> gate.restarted(outputs, connections.atServer()));
    }

    /** The machine has lost its memory, and kept these files. Abort its fetches first. */
    public void restart(List<Output> outputs) {
        rack.fromHub().execute(() -> {
            rack.cache(host).clear();
            for (Output output : outputs) {
                output.setCalled(false);
                output.sentTo.clear();
            }
        });
    }

    /** Only in a Linux model. */
    public Machine machine() {
        return new Machine(
                rack.network().cluster().linux().orElseThrow(),
                rack.cache(host),
                rack.network().cores(host),
                gate.orderedDisks());
    }
}
