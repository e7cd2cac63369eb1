package io.foreflow.agent.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.disks.DiskMonitor;
import io.foreflow.agent.frameworks.Adapters;
import io.foreflow.agent.frameworks.Framework;
import io.foreflow.agent.frameworks.FrameworkSettings;
import io.foreflow.agent.scheduler.SchedulerSettings;
import io.foreflow.agent.scheduler.wiring.PredictiveScheduler;
import io.foreflow.agent.server.pagecache.PageCache;
import io.foreflow.common.history.History;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.hook.protocol.OrderCodec;
import io.foreflow.hook.protocol.Outbox;
import io.foreflow.lab.fixtures.ListedOutput;
import io.foreflow.lab.fixtures.NoReports;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the session costs the event loop. */
class SessionTest {
    private static final int CONNECTIONS = 20_000;

    private final ListedOutput output = new ListedOutput(Shuffle.of("app", 0), 0, 0, CONNECTIONS, any -> 500);
    private final FakeTimers timers = new FakeTimers();
    private final Session session = new Session(
            timers,
            new PageCache(new FakeTimers(), 0, new DiskMonitor(List.of(Path.of("/")), List.of(), 1, new FakeTimers())),
            () -> {},
            actions -> new PredictiveScheduler(
                    SettingsFile.parse(
                            "{memory: 1kB, fixed_streams: 2, announce: nothing, alone: plain, read_ahead: false}",
                            SchedulerSettings.class),
                    Topology.uniform(1, 2, 1, new Rate(1000), new Rate(1000), 1),
                    0,
                    actions,
                    new NoReports(),
                    History.NONE),
            observer -> Adapters.open(new FrameworkSettings(Framework.SPARK, List.of(), List.of()), timers, observer));

    private int steerings;

    SessionTest() {
        session.start(() -> {});
    }

    @Test
    void connectionsAtRestAreNotVisited() {
        List<ServedStream> streams =
                IntStream.range(0, CONNECTIONS).mapToObj(this::ask).toList();
        timers.passMillis(1000);
        assertThat(session.busy).hasSize(CONNECTIONS);

        streams.forEach(stream -> stream.answered(0, 500));
        timers.passMillis(1000);
        assertThat(session.busy).isEmpty();

        steerings = 0;
        session.setMode(Mode.OBSERVE);
        session.lapsed(timers.nanoTime());
        timers.passMillis(10_000);
        assertThat(steerings).isZero();
        assertThat(session.busy).isEmpty();
    }

    @Test
    void theLongestTurnShowsForAboutAMinute() {
        timers.passMillis(40);
        timers.stallMillis(240);
        timers.passMillis(29_000);
        assertThat(session.longestTurnNanos()).isEqualTo(200_000_000);

        timers.passMillis(32_000);
        assertThat(session.longestTurnNanos()).isZero();
    }

    @Test
    void aFetchThatHasWaitedTenSecondsIsExplainedOnceInTenSeconds() {
        LongWaits waits = new LongWaits(session.scheduler(), timers.nanoTime());
        ask(7);
        timers.passMillis(9000);
        ask(8);
        assertThat(waits.look(session.busy, timers.nanoTime())).isEmpty();

        timers.passMillis(2000);
        assertThat(waits.look(session.busy, timers.nanoTime()).orElseThrow())
                .startsWith("A fetch has waited 11 s: 0 kB of partition 7 of app/0, for host 1. It is released and ")
                .contains("Its disk 0 ");

        timers.passMillis(9000);
        assertThat(waits.look(session.busy, timers.nanoTime())).isEmpty();
        timers.passMillis(1000);
        assertThat(waits.look(session.busy, timers.nanoTime()).orElseThrow()).startsWith("A fetch has waited 21 s");
    }

    private ServedStream ask(int partition) {
        ServedStream stream = new ServedStream(
                new ServedConnection(session, 1, steering -> steerings++),
                1,
                1,
                new OrderCodec(new Outbox(0)),
                bytes -> {});
        stream.label(List.of(new Block(output, partition, partition + 1)));
        stream.asked(0, false, false);
        return stream;
    }
}
