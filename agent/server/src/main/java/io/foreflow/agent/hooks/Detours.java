package io.foreflow.agent.hooks;

import io.foreflow.agent.marks.SocketMarks;
import io.foreflow.agent.marks.SocketMarks.Flight;
import io.foreflow.agent.marks.TcpInfoReader;
import io.foreflow.agent.session.Timers;
import io.foreflow.common.Chores;
import io.foreflow.common.model.CodePoints;
import io.foreflow.common.model.Steering;
import io.foreflow.common.plan.Labels;
import io.foreflow.linux.SocketDiagnostics.Ends;
import io.foreflow.wire.WeakUplink;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Steers the connections of DataNodes and shuffle servers around weak uplinks. Most of what crosses racks is HDFS's pipelines and small
 * blocks, which have no transfer of their own, and one weak link that gets its hashed share of those sets a night's length.
 *
 * <p>It finds the connections by listing the host's sockets, and Linux writes their marks, so it needs nothing of a hook. While no
 * uplink is weak it does nothing. The event loop owns it. journal/around-weak-uplinks.md has what it gains.
 */
public final class Detours {
    /** A connection is hashed until it is found, which is soon against the time that a block takes on a weak link. */
    private static final long PAUSE_MIN_NANOS = 50_000_000;

    /** So listing takes at most a fortieth of a core, however many sockets the host has. */
    private static final int PAUSE_PER_LISTING = 40;

    /** Each costs the event loop two system calls every 20 ms. Further ones are hashed. */
    static final int CONNECTIONS_MAX = 128;

    private static final long UNSEEN_NANOS = 2_000_000_000;

    /** What is needed of Linux. */
    interface Sockets {
        /** Those that have lately sent much. It takes milliseconds, and so has a thread of its own. */
        List<Ends> listSending();

        Flight flight(Ends ends, TcpInfoReader reader, long nowNanos);

        /** As {@link io.foreflow.agent.marks.MarkExpiry#mark}. */
        boolean mark(Ends ends, int millis, int dscp);
    }

    private final Paths paths;
    private final int dataNodePort;
    private final BooleanSupplier isActive;
    private final Timers timers;
    private final Sockets sockets;
    private final Executor listingThread;
    private final Map<Ends, Detour> detours = new HashMap<>();

    private List<WeakUplink> weakUplinks = List.of();
    private boolean isLooking;

    public Detours(Paths paths, int dataNodePort, BooleanSupplier isActive, Timers timers) {
        this(paths, dataNodePort, isActive, timers, new HostSockets(paths), Chores.thread("detours"));
    }

    Detours(
            Paths paths,
            int dataNodePort,
            BooleanSupplier isActive,
            Timers timers,
            Sockets sockets,
            Executor listingThread) {
        this.paths = paths;
        this.dataNodePort = dataNodePort;
        this.isActive = isActive;
        this.timers = timers;
        this.sockets = sockets;
        this.listingThread = listingThread;
    }

    /** As the leader of the present session names them. */
    public void follow(List<WeakUplink> weak) {
        weakUplinks = weak;
        if (!isLooking) {
            look();
        }
    }

    private void look() {
        detours.values().removeIf(Detour::endIfUnseen);
        isLooking = !weakUplinks.isEmpty() || !detours.isEmpty();
        if (isWanted()) {
            listingThread.execute(this::list);
        } else if (isLooking) {
            timers.after(UNSEEN_NANOS / 4, this::look);
        }
    }

    private boolean isWanted() {
        return !weakUplinks.isEmpty() && paths.areMarkedByLinux() && isActive.getAsBoolean();
    }

    private void list() {
        long beganNanos = timers.nanoTime();
        List<Ends> sending = sockets.listSending();
        long pauseNanos = Math.max(PAUSE_MIN_NANOS, PAUSE_PER_LISTING * (timers.nanoTime() - beganNanos));
        timers.execute(() -> {
            timers.after(pauseNanos, this::look);
            if (isWanted()) {
                sending.stream().filter(this::isOfAServer).forEach(this::steer);
            }
        });
    }

    private boolean isOfAServer(Ends ends) {
        int port = ends.local().getPort();
        return port == dataNodePort || ends.peer().getPort() == dataNodePort || paths.isHooked(port);
    }

    private void steer(Ends ends) {
        int peer = paths.hostOf(ends.peer());
        paths.marksTo(peer).ifPresent(marks -> {
            int rack = paths.rackOf(peer);
            int label = Labels.aroundWeakUplinks(weakUplinks, paths.spines(), paths.ownRack(), rack, nameOf(ends));
            if (label != Steering.HASHED && (detours.size() < CONNECTIONS_MAX || detours.containsKey(ends))) {
                detours.computeIfAbsent(ends, absent -> new Detour(ends, marks, rack))
                        .steer(label);
            }
        });
    }

    private static long nameOf(Ends ends) {
        return (long) ends.peer().getAddress().hashCode() << Integer.SIZE
                | (long) ends.local().getPort() << Character.SIZE
                | ends.peer().getPort();
    }

    /** {@link SocketMarks} decides when its mark goes on, moves and comes off, as for a hook's. */
    private final class Detour implements SocketMarks.Socket {
        private final Ends ends;
        private final TcpInfoReader tcp = new TcpInfoReader();
        private final SocketMarks.Mark mark;

        /** What Linux was last told, and when that runs out. */
        private int written = CodePoints.UNMARKED;

        private long endNanos;
        private long seenNanos;

        Detour(Ends ends, SocketMarks marks, int farRack) {
            this.ends = ends;
            this.mark = marks.on(this, farRack);
        }

        void steer(int label) {
            seenNanos = timers.nanoTime();
            mark.steer(new Steering(Steering.Basis.STANDING_PLAN, label, 0), seenNanos);
        }

        boolean endIfUnseen() {
            boolean isUnseen = timers.nanoTime() - seenNanos >= UNSEEN_NANOS;
            if (isUnseen) {
                mark.forget();
            }
            return isUnseen;
        }

        /** Any other mark has just been renewed, which is what writes it. */
        @Override
        public void setDscp(int dscp) {
            if (dscp == CodePoints.UNMARKED) {
                unmark();
            }
        }

        private void unmark() {
            if (written != CodePoints.UNMARKED) {
                sockets.mark(ends, 0, written);
                written = CodePoints.UNMARKED;
            }
        }

        @Override
        public boolean renewMark(int dscp) {
            if (dscp != written) {
                unmark();
            }
            long nowNanos = timers.nanoTime();
            int millis = paths.marksMillis(nowNanos);
            if (millis == 0 || !paths.isSteered(ends.peer()) || !sockets.mark(ends, millis, dscp)) {
                return false;
            }
            written = dscp;
            endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(millis);
            return true;
        }

        @Override
        public boolean isMarked() {
            return written != CodePoints.UNMARKED && timers.nanoTime() - endNanos < 0;
        }

        @Override
        public boolean isMarkable() {
            return true;
        }

        @Override
        public Flight flight() {
            return sockets.flight(ends, tcp, timers.nanoTime());
        }
    }
}
