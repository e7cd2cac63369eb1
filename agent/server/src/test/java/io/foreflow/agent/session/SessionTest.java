package io.foreflow.agent.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.frameworks.Adapters;
import io.foreflow.agent.frameworks.Framework;
import io.foreflow.agent.frameworks.FrameworkSettings;
import io.foreflow.agent.scheduler.PredictiveScheduler;
import io.foreflow.agent.scheduler.SchedulerSettings;
import io.foreflow.agent.server.pagecache.PageCache;
import io.foreflow.common.model.Steering;
import io.foreflow.common.model.Topology;
import io.foreflow.common.plan.Reports;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.settings.Size;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the session costs the event loop. */
class SessionTest {
    private static final int CONNECTIONS = 20_000;

    private final FakeTimers timers = new FakeTimers();
    private final Session session = new Session(
            timers,
            0,
            new PageCache(new FakeTimers()),
            () -> {},
            actions -> new PredictiveScheduler(
                    SchedulerSettings.local(new Size(1000), 2),
                    Topology.uniform(1, 2, 1, new Rate(1000), new Rate(1000), 1),
                    0,
                    actions,
                    Reports.NONE),
            observer -> Adapters.open(new FrameworkSettings(Framework.SPARK, List.of(), List.of()), timers, observer));
    private int turns;

    SessionTest() {
        session.start();
    }

    @Test
    void connectionsAtRestAreNotVisited() {
        connect().forEach(ServedConnection::wake);
        timers.passMillis(100);
        turns = 0;

        session.setMode(Mode.OBSERVE);
        session.guidance().lapsed(timers.nanoTime());
        timers.passMillis(10_000);

        assertThat(turns).isZero();
        assertThat(session.busyConnections()).isEmpty();
    }

    @Test
    void aTimerWaitsForOnlySoManyConnections() {
        List<Integer> turnsAtTimer = new ArrayList<>();
        connect().forEach(ServedConnection::wake);
        timers.after(0, () -> turnsAtTimer.add(turns));
        timers.passMillis(0);

        assertThat(turnsAtTimer).containsExactly(Session.TURNS_MAX);
        assertThat(turns).isEqualTo(CONNECTIONS);
    }

    @Test
    void theLongestTurnShowsForAboutAMinute() {
        timers.passMillis(30);
        timers.stallMillis(230);
        timers.passMillis(29_000);
        assertThat(session.longestTurnNanos()).isEqualTo(200_000_000);

        timers.passMillis(32_000);
        assertThat(session.longestTurnNanos()).isZero();
    }

    private List<ServedConnection> connect() {
        return Stream.generate(() -> session.connected(1, new Counted()))
                .limit(CONNECTIONS)
                .toList();
    }

    private final class Counted implements Source {
        @Override
        public void steer(Steering steering) {}

        @Override
        public void flush() {
            turns++;
        }

        @Override
        public boolean isFree() {
            return true;
        }
    }
}
