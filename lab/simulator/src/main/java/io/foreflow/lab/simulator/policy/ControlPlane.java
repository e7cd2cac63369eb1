package io.foreflow.lab.simulator.policy;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.NodeId.Role;
import io.foreflow.common.plan.Reports;
import io.foreflow.controller.planner.Planner;
import io.foreflow.lab.simulator.clock.Clock;
import io.foreflow.lab.simulator.clock.World;
import io.foreflow.lab.simulator.fetch.Racks;
import io.foreflow.wire.Advice;
import io.foreflow.wire.Assignments;
import io.foreflow.wire.Counters;
import io.foreflow.wire.Destinations;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Reducer;
import io.foreflow.wire.Rules;
import io.foreflow.wire.Transfers;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Plays the controller around the production {@link Planner}, which runs in the controller's zone. Leases and elections
 * are not run, only their outcomes, and the hub decides those.
 */
final class ControlPlane implements CentralPolicy, Planner.Output {
    private static final long ADVANCE_NANOS = 50_000_000;
    private static final long CENSUS_NANOS = 250_000_000;

    private final Clock clock;
    private final Executor toController;
    private final Racks racks;
    private final List<AgentGate> gates;
    private final Supplier<Planner> planners;
    private final boolean mayLoseLeases;
    private final Map<NodeId, SimulatedSession> sessions = new LinkedHashMap<>();
    private final List<Agent> agents = new ArrayList<>();
    /** Of the messages that have just arrived together. */
    private final Advice.Builder news = Advice.newBuilder();

    private Planner planner;
    /** The last item with a plan, for agents that join. */
    private @Nullable Advice plan;

    private boolean planning;

    /** It stands for the position of every reducer that this leader logs. */
    private long term = 1;
    /** As the hub knows it. */
    private boolean isActive;

    private long liveTransfersPeak;

    /** @param mayLoseLeases false saves keeping the live transfers, which only a second lease needs */
    ControlPlane(
            World world,
            Racks racks,
            List<AgentGate> gates,
            Supplier<Planner> planners,
            long latencyNanos,
            boolean mayLoseLeases) {
        this.clock = world.controllerZone().clock();
        this.toController = world.controllerZone().postFrom(world.hub());
        this.racks = racks;
        this.gates = gates;
        this.planners = planners;
        this.mayLoseLeases = mayLoseLeases;
        this.planner = planners.get();
        SimulatedSession.Wiring wiring = new SimulatedSession.Wiring(world, latencyNanos, this::advance);
        for (int host = 0; host < racks.cluster().hosts(); host++) {
            SimulatedSession session = wiring.connect(racks.cluster().rackOf(host));
            agents.add(new Agent(host, session));
            sessions.put(new NodeId(Role.AGENT, host), session);
        }
        for (int rack = 0; rack < racks.cluster().racks(); rack++) {
            sessions.put(new NodeId(Role.LEAF, rack), wiring.connect(rack));
        }
        for (int spine = 0; spine < racks.cluster().spines(); spine++) {
            sessions.put(new NodeId(Role.SPINE, spine), wiring.connect(0));
        }
        clock.every(ADVANCE_NANOS, this::advance);
        world.hub().clock().every(CENSUS_NANOS, this::countLiveTransfers);
        new PortCounterFeed(world.hub().clock(), racks, this::counted).start();
    }

    /** For a new scheduler on a host. Whatever the last one announced is void. */
    Reports connect(int host) {
        Agent agent = agents.get(host);
        agent.liveCount = 0;
        agent.live = new LiveTransfers();
        return agent;
    }

    long liveTransfersPeak() {
        return liveTransfersPeak;
    }

    @Override
    public void setActive(boolean nowActive) {
        isActive = nowActive;
        sessions.keySet().forEach(this::updateLease);
        toController.execute(() -> {
            planning = nowActive;
            planner = planning ? planner : planners.get();
            plan = planning ? plan : null;
            term += planning ? 0 : 1;
        });
    }

    @Override
    public void setReachable(NodeId node, boolean reachable) {
        session(node).reachable = reachable;
        updateLease(node);
    }

    @Override
    public void publish(Advice advice) {
        plan = advice.hasPlan() ? advice : plan;
        agents.forEach(agent -> agent.advise(advice));
    }

    @Override
    public void reassign(int host, Assignments assignments) {
        agents.get(host).session.toNode(() -> gates.get(host).assigned(assignments));
    }

    @Override
    public void install(int rack, Rules rules) {
        session(new NodeId(Role.LEAF, rack)).toNode(() -> racks.get(rack).install(rules));
    }

    private SimulatedSession session(NodeId node) {
        return Objects.requireNonNull(sessions.get(node));
    }

    private void counted(NodeId node, Counters counters) {
        session(node).toController(() -> planner.counted(node, counters, clock.nowNanos()));
    }

    private void advance() {
        if (news.getReducersCount() > 0) {
            publish(news.build());
            news.clear();
        }
        if (planning) {
            planner.advance(clock.nowNanos(), this);
        }
    }

    private void countLiveTransfers() {
        liveTransfersPeak = Math.max(
                liveTransfersPeak,
                agents.stream().mapToLong(agent -> agent.liveCount).sum());
    }

    private void updateLease(NodeId node) {
        SimulatedSession session = session(node);
        boolean leased = isActive && session.reachable;
        if (!session.nodeEnd.setLeased(leased)) {
            return;
        }
        toController.execute(() -> {
            session.controllerEnd.setLeased(leased);
            if (leased) {
                planner.joined(node, clock.nowNanos());
                if (plan != null && node.role() == Role.AGENT) {
                    agents.get(node.index()).advise(plan);
                }
            } else {
                planner.left(node, clock.nowNanos());
            }
        });
        if (node.role() == Role.AGENT) {
            Agent agent = agents.get(node.index());
            Executor toAgent = racks.ofHost(node.index()).fromHub();
            toAgent.execute(leased ? agent::resume : gates.get(node.index())::lapsed);
        } else if (node.role() == Role.LEAF && !leased) {
            racks.get(node.index()).install(Rules.getDefaultInstance());
        }
    }

    /** One agent's end, in its own zone. */
    private final class Agent implements Reports {
        private final int host;
        private final SimulatedSession session;
        private LiveTransfers live = new LiveTransfers();
        private long liveCount;

        /** The term of this session, once news has shown it. */
        private long heardTerm;

        Agent(int host, SimulatedSession session) {
            this.host = host;
            this.session = session;
        }

        /** In the controller's zone. */
        void advise(Advice advice) {
            long ledTerm = term;
            session.toNode(() -> {
                heardTerm = ledTerm;
                gates.get(host).advised(advice);
            });
        }

        void resume() {
            heardTerm = 0;
            live.batches().forEach(this::send);
            gates.get(host).resumed();
        }

        @Override
        public void announce(Transfers transfers) {
            liveCount += LiveTransfers.countLive(transfers);
            if (mayLoseLeases) {
                live.add(transfers);
            }
            send(transfers);
        }

        @Override
        public void bind(Destinations destinations) {
            if (mayLoseLeases) {
                live.bind(destinations);
            }
            if (heardTerm == 0 || destinations.getLoggedAtList().stream().anyMatch(loggedAt -> loggedAt != heardTerm)) {
                session.toController(() -> planner.bound(host, destinations, clock.nowNanos()));
            }
        }

        @Override
        public void ended(Endings endings) {
            liveCount -= endings.getSequenceCount();
            if (mayLoseLeases) {
                live.end(endings);
            }
            session.toController(() -> planner.ended(host, endings, clock.nowNanos()));
        }

        @Override
        public void observed(Observation observation) {
            session.toController(() -> {
                for (Reducer reducer : planner.news(observation).getReducersList()) {
                    news.addReducers(reducer.toBuilder().setLoggedAt(term));
                }
                planner.observed(host, observation, clock.nowNanos());
            });
        }

        private void send(Transfers transfers) {
            session.toController(() -> planner.announced(host, transfers, clock.nowNanos()));
        }
    }
}
