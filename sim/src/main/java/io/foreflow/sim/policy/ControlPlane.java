package io.foreflow.sim.policy;

import io.foreflow.core.model.NodeId;
import io.foreflow.core.model.NodeId.Role;
import io.foreflow.core.plan.Reports;
import io.foreflow.planner.Planner;
import io.foreflow.scenario.Cluster;
import io.foreflow.sim.clock.Clock;
import io.foreflow.sim.clock.DelayLine;
import io.foreflow.sim.fetch.Transport;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.Counters;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Rules;
import io.foreflow.wire.Transfers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Plays the controller around the production {@link Planner}. Messages take half the latency each way, and count only
 * under the lease that they were sent under. Leases and elections are not run, only their outcomes.
 */
final class ControlPlane implements Controller, Planner.Output {
    private static final long ADVANCE_NANOS = 50_000_000;

    private final Clock clock;
    private final Transport transport;
    private final List<AgentGate> gates;
    private final Supplier<Planner> planners;
    private final boolean mayLoseLeases;
    private final DelayLine<Message> inbound;
    private final DelayLine<Message> outbound;
    private final Map<NodeId, Session> sessions = new LinkedHashMap<>();
    private final List<AgentSession> agents = new ArrayList<>();
    private Planner planner;
    private boolean inOffice;
    private long liveTransfers;
    private long liveTransfersPeak;

    private record Message(Session session, int lease, Runnable content) {
        void deliver() {
            if (session.lease == lease) {
                content.run();
            }
        }
    }

    /** @param mayLoseLeases false saves keeping the live transfers, which only a second lease needs */
    ControlPlane(
            Clock clock,
            Transport transport,
            List<AgentGate> gates,
            Supplier<Planner> planners,
            Duration latency,
            boolean mayLoseLeases) {
        this.clock = clock;
        this.transport = transport;
        this.gates = gates;
        this.planners = planners;
        this.mayLoseLeases = mayLoseLeases;
        this.planner = planners.get();
        inbound = new DelayLine<>(clock, latency.toNanos() / 2, messages -> {
            messages.forEach(Message::deliver);
            advance();
        });
        outbound = new DelayLine<>(clock, latency.toNanos() / 2, messages -> messages.forEach(Message::deliver));
        Cluster cluster = transport.network().cluster();
        for (int host = 0; host < cluster.hosts(); host++) {
            agents.add(new AgentSession(host));
        }
        agents.forEach(agent -> sessions.put(agent.node, agent));
        addSwitches(Role.LEAF, cluster.racks());
        addSwitches(Role.SPINE, cluster.spines());
        clock.every(ADVANCE_NANOS, this::advance);
        new PortCounterFeed(clock, transport, this::counted).start();
    }

    /** For a new scheduler on a host. Whatever the last one announced is void. */
    Reports connect(int host) {
        AgentSession agent = agents.get(host);
        liveTransfers -= agent.liveCount;
        agent.liveCount = 0;
        agent.live = new LiveTransfers();
        return agent;
    }

    long liveTransfersPeak() {
        return liveTransfersPeak;
    }

    @Override
    public void setInOffice(boolean nowInOffice) {
        inOffice = nowInOffice;
        sessions.values().forEach(Session::update);
        if (!inOffice) {
            planner = planners.get();
        }
    }

    @Override
    public void setReachable(NodeId node, boolean reachable) {
        session(node).reachable = reachable;
        session(node).update();
    }

    @Override
    public void advise(int host, Advice advice) {
        agents.get(host).send(outbound, () -> gates.get(host).scheduler().advised(advice, clock.nowNanos()));
    }

    @Override
    public void reassign(int host, Assignments assignments) {
        agents.get(host).send(outbound, () -> gates.get(host).scheduler().assigned(assignments, clock.nowNanos()));
    }

    @Override
    public void install(int rack, Rules rules) {
        session(new NodeId(Role.LEAF, rack)).send(outbound, () -> transport.install(rack, rules));
    }

    private void addSwitches(Role role, int count) {
        for (int index = 0; index < count; index++) {
            NodeId node = new NodeId(role, index);
            sessions.put(node, new Session(node));
        }
    }

    private Session session(NodeId node) {
        return Objects.requireNonNull(sessions.get(node));
    }

    private void counted(NodeId node, Counters counters) {
        session(node).send(inbound, () -> planner.counted(node, counters, clock.nowNanos()));
    }

    private void advance() {
        if (inOffice) {
            planner.advance(clock.nowNanos(), this);
        }
    }

    private class Session {
        final NodeId node;
        boolean reachable = true;
        /** Goes up when a lease begins and when it ends, so it is odd during one. */
        int lease;

        Session(NodeId node) {
            this.node = node;
        }

        final void send(DelayLine<Message> line, Runnable content) {
            if (lease % 2 == 1) {
                line.send(new Message(this, lease, content));
            }
        }

        final void update() {
            boolean leased = inOffice && reachable;
            if (leased == (lease % 2 == 1)) {
                return;
            }
            lease++;
            if (leased) {
                planner.joined(node, clock.nowNanos());
                begun();
            } else {
                planner.left(node, clock.nowNanos());
                lapsed();
            }
        }

        void begun() {}

        void lapsed() {
            if (node.role() == Role.LEAF) {
                transport.install(node.index(), Rules.getDefaultInstance());
            }
        }
    }

    private final class AgentSession extends Session implements Reports {
        private final int host;
        private LiveTransfers live = new LiveTransfers();
        private long liveCount;

        AgentSession(int host) {
            super(new NodeId(Role.AGENT, host));
            this.host = host;
        }

        @Override
        void begun() {
            live.batches().forEach(this::place);
            gates.get(host).scheduler().resumed(clock.nowNanos());
        }

        @Override
        void lapsed() {
            gates.get(host).scheduler().lapsed(clock.nowNanos());
        }

        @Override
        public void announce(Transfers transfers) {
            count(LiveTransfers.countLive(transfers));
            if (mayLoseLeases) {
                live.add(transfers);
            }
            place(transfers);
        }

        @Override
        public void ended(Endings endings) {
            count(-endings.getSequenceCount());
            if (mayLoseLeases) {
                live.end(endings);
            }
            send(inbound, () -> planner.ended(host, endings, clock.nowNanos()));
        }

        @Override
        public void observed(Observation observation) {
            send(inbound, () -> planner.observed(host, observation, clock.nowNanos()));
        }

        private void place(Transfers transfers) {
            send(inbound, () -> reassign(host, planner.place(host, transfers, clock.nowNanos())));
        }

        private void count(int change) {
            liveCount += change;
            liveTransfers += change;
            liveTransfersPeak = Math.max(liveTransfersPeak, liveTransfers);
        }
    }
}
