package io.foreflow.lab.harness.storm.link;

import io.foreflow.common.history.History;
import io.foreflow.common.plan.Guidance;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.protocol.receiver.AgentReceiver;
import io.foreflow.protocol.receiver.ControllerLinks;
import io.foreflow.protocol.receiver.Receiver;
import io.foreflow.protocol.receiver.ReceiverIo;
import io.foreflow.protocol.receiver.Safeguards;
import io.foreflow.wire.Destinations;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Observation;
import io.foreflow.wire.ToController;
import io.foreflow.wire.Transfers;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Drives one host's receiver as the agent's client does, over its rack's trunks. It never leaves them for another way. */
final class SwarmHost implements HostLink, ControllerLinks {
    private final SwarmRack rack;
    private final int host;
    private final ControllerAccess access;
    private final List<SwarmConnection> connections = new ArrayList<>();
    private final Runnable flush = this::flush;
    private @Nullable AgentReceiver receiver;
    private boolean flushScheduled;

    SwarmHost(SwarmRack rack, int host, ControllerAccess access) {
        this.rack = rack;
        this.host = host;
        this.access = access;
    }

    @Override
    public void start(Guidance guidance, AgentReceiver.Acknowledgements acknowledgements) {
        int controllers = access.controllers().size();
        ReceiverIo surroundings = new ReceiverIo(
                controllers,
                this,
                new SplittableRandom(ThreadLocalRandom.current().nextLong()),
                History.NONE,
                Safeguards.STANDARD,
                access.topology(),
                rack.ciphers);
        AgentReceiver agent = new AgentReceiver(host, guidance, surroundings, System.nanoTime());
        agent.onAcknowledged(acknowledgements);
        receiver = agent;
        for (int controller = 0; controller < controllers; controller++) {
            connections.add(new SwarmConnection(rack, access.network(), controller, agent));
        }
        rack.loop.execute(() -> {
            rack.started(this);
            connections.forEach(SwarmConnection::dial);
        });
    }

    /** Returns how long it may be until the next call. */
    long tick(long nowNanos) {
        return receiver().tick(nowNanos);
    }

    /** With its next renewal. A lease stands in for the probes of the leader. */
    void probeFollowers() {
        if (session().leased()) {
            receiver().hastenProbes(System.nanoTime());
        }
    }

    @Override
    public Receiver.Status session() {
        return receiver().status();
    }

    @Override
    public AgentReceiver.Counts counts() {
        return receiver().counts();
    }

    @Override
    public void announce(Transfers transfers) {
        receiver().announce(transfers);
        flushSoon();
    }

    @Override
    public void bind(Destinations destinations) {
        receiver().bind(destinations);
        flushSoon();
    }

    @Override
    public void ended(Endings endings) {
        receiver().ended(endings);
    }

    @Override
    public void observed(Observation observation) {
        receiver().observed(observation);
    }

    @Override
    public void send(int controller, ToController message) {
        connections.get(controller).send(message);
        if (!ControllerLinks.canWait(message)) {
            flushSoon();
        }
    }

    @Override
    public void reconnect(int controller) {
        rack.loop.execute(connections.get(controller)::hangUp);
    }

    private void flushSoon() {
        if (!flushScheduled) {
            flushScheduled = true;
            rack.loop.execute(flush);
        }
    }

    private void flush() {
        receiver().flush(System.nanoTime());
        flushScheduled = false;
        connections.forEach(SwarmConnection::flush);
    }

    private AgentReceiver receiver() {
        return Objects.requireNonNull(receiver, "not started");
    }
}
