package io.foreflow.agent.marks;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.marks.SocketMarks.Flight;
import io.foreflow.common.model.CodePoints;
import io.foreflow.common.model.Steering;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SocketMarksTest implements SocketMarks.Socket {
    private static final long MILLI = 1_000_000;
    private static final Flight FLOWING = new Flight(10, 0, MILLI, MILLI, 210 * MILLI);

    private final List<Long> steered = new ArrayList<>();
    private boolean leased = true;
    private final SocketMarks marks =
            new SocketMarks(new CodePoints(4, 4), nanos -> leased ? 100 * MILLI : 0, steered::add);
    private SocketMarks.Mark mark = marks.on(this, 1);
    private Flight flight = FLOWING;
    private int dscp;
    private int looks;
    private boolean renewable = true;
    /** Monotonic clocks may be negative. */
    private long nowNanos = -5000 * MILLI;

    @Override
    public void setDscp(int value) {
        dscp = value;
    }

    @Override
    public boolean isMarkable() {
        return true;
    }

    @Override
    public boolean renewMark(int renewed) {
        return renewable;
    }

    @Override
    public boolean isMarked() {
        return dscp != 0;
    }

    @Override
    public Flight flight() {
        looks++;
        return flight;
    }

    @Test
    void aMarkHoldsTheSpineAndTheClass() {
        steer(3, 7);

        assertThat(dscp).isEqualTo(38);
        assertThat(steered).containsExactly(nowNanos);
    }

    @Test
    void aSocketHasAMarkOnlyWhileSomethingWouldEndIt() {
        renewable = false;
        steer(1, 0);
        pass(100);
        assertThat(dscp).isZero();

        renewable = true;
        pass(25);
        assertThat(dscp).isEqualTo(1);

        renewable = false;
        pass(25);
        assertThat(dscp).isZero();
    }

    @Test
    void thousandsOfSocketsTakeTurnsAndEachStallIsStillFound() {
        SimpleMeterRegistry metrics = steerMany(2000);
        looks = 0;
        pass(1);
        assertThat(looks).isEqualTo(500);

        pass(500);
        flight = new Flight(10, 0, 200 * MILLI, 200 * MILLI, 210 * MILLI);
        pass(200);
        assertThat(metrics.get("foreflow_marked_stalls").functionCounter().count())
                .isEqualTo(2000);
    }

    @Test
    void aSlowReadersNewPacketIsNoStallHoweverLongAgoTheLastLookWas() {
        flight = new Flight(0, 1000, 900 * MILLI, 900 * MILLI, 210 * MILLI);
        steer(1, 0);
        pass(25);

        flight = new Flight(1, 1000, MILLI, 1100 * MILLI, 210 * MILLI);
        marks.review(nowNanos + 200 * MILLI);

        assertThat(dscp).isEqualTo(1);
    }

    private SimpleMeterRegistry steerMany(int sockets) {
        SimpleMeterRegistry metrics = new SimpleMeterRegistry();
        marks.bindTo(metrics);
        for (int socket = 0; socket < sockets; socket++) {
            mark = marks.on(this, 1);
            steer(1, 0);
        }
        assertThat(metrics.get("foreflow_marked_connections").gauge().value()).isEqualTo(sockets);
        return metrics;
    }

    @Test
    void shortConnectionsLearnOfADeadPathFromEachOther() {
        int stalls = 0;
        for (int connection = 0; connection < 100; connection++) {
            connectTo(1);
            stalls += dscp == 0 ? 0 : 1;
            // The path is also dead for a connection that is marked later in its life.
            for (long endNanos = nowNanos + 150 * MILLI; nowNanos < endNanos; pass(1)) {
                flight = dscp == 0 ? FLOWING : new Flight(10, 0, 200 * MILLI, 200 * MILLI, 210 * MILLI);
            }
        }
        assertThat(stalls).isBetween(2, 7);

        connectTo(2);
        assertThat(dscp).isEqualTo(1);
    }

    private void connectTo(int rack) {
        mark.forget();
        mark = marks.on(this, rack);
        steer(1, 0);
    }

    @Test
    void aBusyConnectionMovesLateAndAnEmptyOneAtOnce() {
        steer(1, 0);
        steer(2, 0);
        assertThat(dscp).isEqualTo(1);
        pass(2000);
        assertThat(dscp).isEqualTo(7);

        flight = new Flight(0, 0, MILLI, MILLI, 210 * MILLI);
        steer(1, 0);
        steer(4, 0);
        assertThat(dscp).isEqualTo(15);
    }

    @Test
    void smallFetchesBetweenLargeOnesKeepTheMarkOfABusyConnection() {
        for (int i = 0; i < 50; i++) {
            steer(1, 0);
            pass(100);
            steer(Steering.HASHED, 0);
            pass(100);
            assertThat(dscp).isEqualTo(1);
        }
    }

    @Test
    void aMoveToHashingIsAMoveLikeAnyOther() {
        steer(1, 0);
        steer(Steering.HASHED, 0);
        pass(2000);
        assertThat(dscp).isZero();

        steer(2, 0);
        pass(1975);
        assertThat(dscp).isZero();
        pass(25);
        assertThat(dscp).isEqualTo(7);
    }

    @Test
    void openConnectionsFollowAChangeOfTheSetting() {
        steer(1, 7);
        marks.follow(Optional.empty());
        assertThat(dscp).isZero();
        steer(1, 7);
        pass(3000);
        assertThat(dscp).isZero();

        marks.follow(Optional.of(new CodePoints(4, 1)));
        steer(2, 7);
        marks.follow(Optional.of(new CodePoints(4, 1)));
        assertThat(dscp).isEqualTo(7);
    }

    @Test
    void aMarkThatTheHookHasTakenOffReturns() {
        steer(1, 0);
        dscp = 0;
        pass(300);

        assertThat(dscp).isEqualTo(1);
    }

    @Test
    void aMarkThatKeepsRunningOutMovesABusyConnectionOnlyEveryTwoSecondsOnAverage() {
        int moves = 0;
        for (int tenth = 0; tenth < 600; tenth++) {
            steer(1, 0);
            moves += dscp == 0 ? 0 : 2;
            dscp = 0;
            pass(100);
        }

        assertThat(moves).isBetween(4, 30);
    }

    @Test
    void nothingIsMarkedWithoutALeaseNorAgainAfterOne() {
        steer(1, 0);
        steer(2, 0);
        leased = false;
        steered.clear();
        pass(25);
        assertThat(dscp).isZero();

        steer(3, 0);
        leased = true;
        pass(2000);
        assertThat(dscp).isZero();
        assertThat(steered).isEmpty();
    }

    @Test
    void aStalledConnectionIsUnmarkedBeforeTcpSendsAgainAndTriesLater() {
        steer(1, 0);
        pass(1000);
        flight = new Flight(10, 0, 125 * MILLI, 125 * MILLI, 210 * MILLI);
        pass(25);
        assertThat(dscp).isEqualTo(1);
        flight = new Flight(10, 0, 150 * MILLI, 150 * MILLI, 210 * MILLI);
        pass(25);
        assertThat(dscp).isZero();
        steered.clear();
        pass(3000);
        assertThat(steered).isEmpty();

        flight = FLOWING;
        steer(1, 0);
        assertThat(dscp).isZero();
        pass(1500);
        assertThat(dscp).isEqualTo(1);
    }

    @Test
    void theFirstPacketsAfterASilenceAreNoStall() {
        flight = new Flight(10, 0, 0, 9000 * MILLI, 210 * MILLI);
        steer(1, 0);
        pass(100);

        assertThat(dscp).isEqualTo(1);
    }

    @Test
    void anIdleConnectionLosesItsMark() {
        steer(1, 0);
        flight = Flight.CLOSED;
        pass(1000);

        assertThat(dscp).isZero();
    }

    private void steer(int label, int priority) {
        mark.steer(new Steering(Steering.Basis.ASSIGNMENT, label, priority), nowNanos);
    }

    private void pass(long millis) {
        for (long endNanos = nowNanos + millis * MILLI; nowNanos < endNanos; ) {
            nowNanos += SocketMarks.REVIEW_NANOS;
            marks.review(nowNanos);
        }
    }
}
