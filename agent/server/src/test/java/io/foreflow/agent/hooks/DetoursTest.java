package io.foreflow.agent.hooks;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.marks.SocketMarks;
import io.foreflow.agent.marks.SocketMarks.Flight;
import io.foreflow.agent.marks.TcpInfoReader;
import io.foreflow.agent.session.FakeTimers;
import io.foreflow.common.model.CodePoints;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import io.foreflow.linux.SocketDiagnostics.Ends;
import io.foreflow.wire.WeakUplink;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** This host is in rack 0 of three, with two spines. The test stands for Linux, which keeps each mark for as long as it is told. */
class DetoursTest implements Detours.Sockets {
    private static final long MILLI = 1_000_000;
    private static final int DATA_NODE = 9866;
    private static final int SHUFFLE_SERVICE = 7337;
    private static final int FIRST_SPINE = 1;
    private static final int SECOND_SPINE = 7;

    private static final String OWN = "10.0.0.1";
    private static final String NEIGHBOUR = "10.0.0.2";
    private static final String IN_RACK_1 = "10.0.1.1";
    private static final String IN_RACK_2 = "10.0.2.1";

    private record Written(int dscp, long endNanos) {}

    private final FakeTimers timers = new FakeTimers();
    private final List<Ends> sending = new ArrayList<>();
    private final Map<Ends, Written> kernel = new HashMap<>();

    private long leaseEndNanos = Long.MAX_VALUE;
    private boolean isActive = true;
    private int listings;
    private Flight flight = new Flight(10, 1000, 0, 0, 210 * MILLI);

    private final SocketMarks marks = new SocketMarks(new CodePoints(2, 1), this::leaseLeftNanos, now -> {});
    private final Paths paths = new Paths(0, () -> Optional.of(marks), this::leaseLeftNanos);
    private final Detours detours = new Detours(paths, DATA_NODE, () -> isActive, timers, this, Runnable::run);
    private final Ends pipeline = send(40_000, IN_RACK_1, DATA_NODE);

    DetoursTest() {
        paths.follow(new Topology(
                2,
                new Rate(1000),
                new Rate(1000),
                1,
                List.of(
                        new Topology.Host("h0", OWN, 0),
                        new Topology.Host("h1", NEIGHBOUR, 0),
                        new Topology.Host("h2", IN_RACK_1, 1),
                        new Topology.Host("h3", IN_RACK_2, 2))));
        marks.reviewOn(timers);
    }

    @Test
    void pipelinesBlockReadsAndFetchesLeaveAWeakUplink() {
        var unused = hookedConnectionAt(SHUFFLE_SERVICE);
        Ends read = send(DATA_NODE, IN_RACK_1, 40_001);
        Ends fetch = send(SHUFFLE_SERVICE, IN_RACK_1, 40_002);

        weaken(1, 0);
        timers.passMillis(5000);

        assertThat(List.of(pipeline, read, fetch)).allMatch(ends -> markOf(ends) == SECOND_SPINE);
    }

    @Test
    void otherProgramsOtherRacksAndStrangersAreLeftAlone() {
        hookedConnectionAt(SHUFFLE_SERVICE).closed();
        send(SHUFFLE_SERVICE, IN_RACK_1, 40_001);
        send(40_002, IN_RACK_1, 22);
        send(40_003, IN_RACK_2, DATA_NODE);
        send(40_004, NEIGHBOUR, DATA_NODE);
        send(40_005, "192.0.2.1", DATA_NODE);

        weaken(1, 0);

        assertThat(kernel).containsOnlyKeys(pipeline);
    }

    @Test
    void aNewConnectionIsSteeredWithin50Milliseconds() {
        weaken(0, 1);
        Ends next = send(40_001, IN_RACK_2, DATA_NODE);
        timers.passMillis(50);

        assertThat(markOf(next)).isEqualTo(FIRST_SPINE);
    }

    @Test
    void socketsAreListedOnlyWhileAnUplinkIsWeak() {
        detours.follow(List.of());
        timers.passMillis(1000);
        assertThat(listings).isZero();

        weaken(1, 0);
        detours.follow(List.of());
        listings = 0;
        timers.passMillis(3000);

        assertThat(listings).isZero();
        assertThat(kernel).isEmpty();
    }

    @Test
    void aHostOnLoopbackListsNoSockets() {
        paths.follow(new Topology(
                2,
                new Rate(1000),
                new Rate(1000),
                1,
                List.of(new Topology.Host("h0", "127.0.0.1", 0), new Topology.Host("h1", "127.0.0.2", 1))));
        weaken(1, 0);

        assertThat(listings).isZero();
    }

    @Test
    void nothingIsMarkedWhileTheAgentOnlyObserves() {
        isActive = false;
        weaken(1, 0);
        assertThat(kernel).isEmpty();

        isActive = true;
        timers.passMillis(600);
        assertThat(markOf(pipeline)).isEqualTo(SECOND_SPINE);
    }

    @Test
    void linuxIsNeverToldToKeepAMarkBeyondTheLease() {
        weaken(1, 0);
        leaseEndNanos = timers.nanoTime() + 160 * MILLI;

        for (int millis = 0; millis < 1000; millis++) {
            timers.passMillis(1);
            assertThat(kernel.values()).allMatch(written -> written.endNanos < leaseEndNanos);
        }
        assertThat(kernel).isEmpty();
    }

    @Test
    void aStalledConnectionIsHashedBeforeItsFirstRetransmission() {
        weaken(1, 0);
        timers.passMillis(1000);

        flight = new Flight(10, 1000, 140 * MILLI, 140 * MILLI, 210 * MILLI);
        timers.passMillis(25);

        assertThat(kernel).isEmpty();
    }

    @Test
    void aBusyConnectionMovesAtMostEveryTwoSeconds() {
        weaken(1, 0);
        weaken(1, 1);
        timers.passMillis(1700);
        assertThat(markOf(pipeline)).isEqualTo(SECOND_SPINE);

        timers.passMillis(300);
        assertThat(markOf(pipeline)).isEqualTo(FIRST_SPINE);
    }

    @Test
    void connectionsBeyondTheLimitAreHashedUntilOthersEnd() {
        IntStream.range(1, 2 * Detours.CONNECTIONS_MAX).forEach(i -> send(40_000 + i, IN_RACK_1, DATA_NODE));
        weaken(1, 0);
        assertThat(kernel).hasSize(Detours.CONNECTIONS_MAX);

        sending.removeAll(kernel.keySet());
        timers.passMillis(2100);

        assertThat(kernel).containsOnlyKeys(sending);
    }

    private HookedSocket hookedConnectionAt(int port) {
        return new HookedSocket(
                paths,
                new ServerMarks(paths, () -> {}, timers::nanoTime),
                new InetSocketAddress(OWN, port),
                new InetSocketAddress(IN_RACK_1, 40_000),
                dscp -> {},
                timers::nanoTime);
    }

    private Ends send(int ownPort, String peer, int peerPort) {
        Ends ends = new Ends(new InetSocketAddress(OWN, ownPort), new InetSocketAddress(peer, peerPort));
        sending.add(ends);
        return ends;
    }

    private void weaken(int rack, int spine) {
        detours.follow(List.of(WeakUplink.newBuilder()
                .setRack(rack)
                .setSpine(spine)
                .setUp(0.001f)
                .setDown(0.001f)
                .build()));
        timers.passMillis(100);
    }

    private long leaseLeftNanos(long nowNanos) {
        return Math.min(160 * MILLI, leaseEndNanos - nowNanos);
    }

    private int markOf(Ends ends) {
        Written written = kernel.get(ends);
        return written != null && written.endNanos > timers.nanoTime() ? written.dscp : 0;
    }

    @Override
    public List<Ends> listSending() {
        listings++;
        return List.copyOf(sending);
    }

    @Override
    public Flight flight(Ends ends, TcpInfoReader reader, long nowNanos) {
        return flight;
    }

    @Override
    public boolean mark(Ends ends, int millis, int dscp) {
        assertThat(markOf(ends)).as("a mark is ended before another is given").isIn(0, dscp);
        kernel.compute(ends, (same, old) -> millis == 0 ? null : new Written(dscp, timers.nanoTime() + millis * MILLI));
        return true;
    }
}
