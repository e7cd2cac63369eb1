package io.foreflow.agent.hooks;

import io.foreflow.agent.marks.SocketMarks;
import io.foreflow.agent.scheduler.DiskStatus;
import io.foreflow.agent.scheduler.Fetch;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.scheduler.SchedulerSettings;
import io.foreflow.agent.scheduler.wiring.PredictiveScheduler;
import io.foreflow.agent.server.Cache;
import io.foreflow.agent.session.FakeTimers;
import io.foreflow.agent.session.Session;
import io.foreflow.agent.tables.Tables;
import io.foreflow.common.history.History;
import io.foreflow.common.model.CodePoints;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.common.status.Traffic;
import io.foreflow.hook.door.HookListener;
import io.foreflow.hook.protocol.Orders;
import io.foreflow.lab.fixtures.NoReports;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** An agent's session and hooks in a test's own time, with the real scheduler as a first-come gate of two streams. */
final class HookedHost {
    static final long HEAP_BYTES = 6_000_000;
    static final InetSocketAddress SERVER = new InetSocketAddress("127.0.0.1", 7337);
    static final InetSocketAddress CLIENT = new InetSocketAddress("127.0.0.2", 40_000);

    private static final Topology TOPOLOGY = new Topology(
            2,
            new Rate(1000),
            new Rate(1000),
            1,
            List.of(new Topology.Host("h0", "127.0.0.1", 0), new Topology.Host("h1", "127.0.0.2", 1)));

    final FakeTimers timers = new FakeTimers();
    /** The names of the scheduler's methods, as they were called, but for those that only ask or advance. */
    final List<String> heard = new ArrayList<>();

    final List<Fetch> fetches = new ArrayList<>();
    /** What the scheduler answers in place of its own word, by method. */
    final Map<String, Object> answers = new HashMap<>();

    final List<Cache.Range> pendingDrops = new ArrayList<>();

    long leaseLeftNanos;
    long coreWaitNanos;
    boolean failsLoads;
    boolean mayHaveTablesToSchedule = true;
    final SocketMarks marks = new SocketMarks(new CodePoints(2, 1), now -> leaseLeftNanos, now -> {});
    final Session session;
    final ToyCalls calls;
    final Paths paths = new Paths(0, () -> Optional.of(marks), now -> leaseLeftNanos);
    final Hooks hooks;

    private final boolean readsAhead;

    HookedHost() {
        this(false);
    }

    HookedHost(boolean readsAhead) {
        this.readsAhead = readsAhead;
        session = new Session(timers, new Pages(), marks::clearAll, this::overheard, ToyCalls::new);
        calls = (ToyCalls) session.adapter();
        paths.follow(TOPOLOGY);
        Tables tables = Tables.ofThisHost(session, timers, new Pages(), true, new SimpleMeterRegistry());
        hooks = new Hooks(session, timers, paths, tables, HEAP_BYTES, () -> coreWaitNanos);
        session.start(hooks::tick);
        marks.reviewOn(timers);
    }

    /** A shuffle service's hook that has nothing to replay. */
    Server service() {
        return new Server(0, true).replayed();
    }

    DiskStatus disk() {
        return session.scheduler().disks().get(0);
    }

    Traffic traffic() {
        return Traffic.of(session.meter().sample(timers.nanoTime()).getTraffic());
    }

    private HostScheduler overheard(HostScheduler.Actions actions) {
        HostScheduler real = new PredictiveScheduler(
                SettingsFile.parse(
                        "{memory: 219902325B, large_fetch: 200B, fixed_streams: 2, announce: nothing, alone: plain, read_ahead: %s}"
                                .formatted(readsAhead),
                        SchedulerSettings.class),
                TOPOLOGY,
                0,
                actions,
                new NoReports(),
                History.NONE);
        return (HostScheduler) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {HostScheduler.class}, (proxy, method, arguments) -> {
                    if (method.getReturnType() == void.class) {
                        heard.add(method.getName());
                    }
                    if (method.getName().equals("requested")) {
                        fetches.add((Fetch) arguments[0]);
                    }
                    Object answer = answers.get(method.getName());
                    if (answer instanceof RuntimeException mistake) {
                        throw mistake;
                    }
                    return answer != null ? answer : method.invoke(real, arguments);
                });
    }

    /** One hook. Each of its streams has a connection of the same number. */
    final class Server implements Orders {
        record Renewal(boolean hold, int gatherMillis, int marksMillis) {}

        final HookListener agent;
        final List<Renewal> renewals = new ArrayList<>();
        final List<Integer> marks = new ArrayList<>();
        private final Map<Long, Integer> released = new HashMap<>();

        boolean answersProbes = true;

        Server(int uid, boolean trusted) {
            agent = hooks.admit(this, uid, trusted, calls::callsOf);
            agent.hello(1, 4242);
        }

        Server replayed() {
            agent.replayed();
            return said();
        }

        Server open(long stream, String application, int partition, int maps) {
            agent.connected(stream, "toy", SERVER, CLIENT);
            agent.opened(stream, stream, maps, 0, 0, ToyCalls.call(application, partition, maps));
            return said();
        }

        /** Opens the stream, and asks for all of it. */
        Server fetch(long stream, String application, int maps) {
            open(stream, application, (int) (stream % ToyCalls.PARTITIONS), maps);
            for (int chunk = 0; chunk < maps; chunk++) {
                agent.asked(stream, chunk, chunk >= released(stream), false);
            }
            return said();
        }

        Server answer(long stream, int chunk) {
            agent.answered(stream, chunk, ToyCalls.BLOCK_BYTES);
            return said();
        }

        /** Ends a batch, and lets the agent act on it. */
        Server said() {
            agent.batchEnded();
            timers.passMillis(0);
            return this;
        }

        /** How many of the stream's chunks may go. */
        long released(long stream) {
            return released.getOrDefault(stream, -1) + 1L;
        }

        boolean isFree(long stream) {
            return released(stream) > ALL;
        }

        Renewal nextRenewal() {
            renewals.clear();
            while (renewals.isEmpty()) {
                timers.passMillis(Session.TICK_NANOS / 1_000_000);
            }
            return renewals.get(0);
        }

        @Override
        public void welcome(int version, int quietMillis, int limitMillis) {}

        @Override
        public void renew(boolean hold, int gatherMillis, int marksMillis) {
            renewals.add(new Renewal(hold, gatherMillis, marksMillis));
        }

        @Override
        public void release(long stream, int chunk) {
            released.merge(stream, chunk, Math::max);
        }

        @Override
        public void probe() {
            if (answersProbes) {
                agent.probed();
            }
        }

        @Override
        public void mark(long connection, int dscp) {
            marks.add(dscp);
        }
    }

    private final class Pages implements Cache {
        @Override
        public CompletableFuture<Long> load(Range range) {
            return CompletableFuture.completedFuture(failsLoads ? -1 : range.lengthBytes());
        }

        @Override
        public boolean mayHaveTablesToSchedule() {
            return mayHaveTablesToSchedule;
        }

        @Override
        public long spareBytes() {
            return readsAhead ? 1_000_000_000 : 0;
        }

        @Override
        public void drop(Range range) {
            pendingDrops.add(range);
        }

        @Override
        public void cancelDrops() {
            pendingDrops.clear();
        }
    }
}
