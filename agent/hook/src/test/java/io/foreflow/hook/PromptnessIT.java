package io.foreflow.hook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.hook.protocol.Events.Reason;
import io.foreflow.hook.rig.Fetcher;
import io.foreflow.hook.rig.HadoopLine;
import io.foreflow.hook.rig.Jvm;
import io.foreflow.hook.rig.Line;
import io.foreflow.hook.rig.MapOutputs;
import io.foreflow.hook.rig.MockAgent;
import io.foreflow.hook.rig.Reducer;
import io.foreflow.hook.rig.Shuffle;
import io.foreflow.hook.rig.Shuffle.Fetch;
import io.foreflow.lab.fixtures.WithheldTime;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Holds and marks last while the agent lives, and no longer. */
@Tag("timed")
class PromptnessIT extends OnHost {
    @ParameterizedTest
    @EnumSource
    void aRequestWaitsForItsOwnRelease(Line line) throws Exception {
        Shuffle shuffle = host.start(line, Map.of("spark.shuffle.io.connectionTimeout", "2s"))
                .shuffle(0, 4, 1, 1000);
        MockAgent agent = host.agent(Duration.ofMillis(500), Duration.ofSeconds(5));

        Fetch fetch = shuffle.fetch(host.reducer(), 0);
        agent.orders().release(agent.awaitHeard("asked", 4).get(0).number(0), 1);
        fetch.blocks().get(1).get();
        await().during(Duration.ofSeconds(3)).until(() -> fetch.arrived() == 2);

        fetch.awaitEveryByte();
        assertThat(agent.awaitHeard("passed", 2))
                .extracting(event -> event.fields().get(2))
                .containsExactly(Reason.LIMIT, Reason.LIMIT);
    }

    @ParameterizedTest
    @CsvSource({"HADOOP_3_3,STOP", "HADOOP_3_5,STOP", "HADOOP_3_5,KILL"})
    void aHeldReplyGoesWithin200MsOfTheAgentsEnd(HadoopLine line, String signal) throws Exception {
        MapOutputs outputs = host.start(line, false).mapOutputs(20, 1000);
        host.fetcher().ask(outputs).expect(outputs);
        try (WithheldTime withheld = new WithheldTime();
                Jvm agent = host.agentProcess()) {
            Fetcher fetcher = host.fetcher().ask(outputs);
            await().until(() -> agent.ask().equals("20"));
            assertThat(fetcher.in.available())
                    .as("no byte of a block")
                    .isLessThanOrEqualTo(outputs.segment(0).length - 1000);

            agent.signal(signal);
            long startNanos = System.nanoTime();
            fetcher.expect(outputs, 0, 1);
            long millis = withheld.grantedBetween(startNanos, System.nanoTime()).toMillis();

            System.out.println(line + " " + signal + ": " + millis + " ms");
            assertThat(millis).isLessThan(200);
            fetcher.expect(outputs, 1, 20);
        }
    }

    @ParameterizedTest
    @CsvSource({"HADOOP_3_3,true", "HADOOP_3_5,false"})
    void aReplyThatIsHeldForLongerThanItsReducersTimeoutArrives(HadoopLine line, boolean encrypted) throws Exception {
        MapOutputs outputs = host.start(line, encrypted).mapOutputs(4, 1000);
        MockAgent agent = host.agent(Duration.ofMillis(500), Duration.ofSeconds(4));
        Fetcher fetcher = host.fetcher().ask(outputs);
        fetcher.socket.setSoTimeout(1500);

        fetcher.expect(outputs);

        assertThat(agent.awaitHeard("passed", 4))
                .extracting(event -> event.fields().get(2))
                .containsOnly(Reason.LIMIT);
    }

    /** The server listens on a dual-stack socket, where the JDK's own option leaves IPv4 unmarked. */
    @ParameterizedTest
    @CsvSource({"SPARK_3,NIO,KILL", "SPARK_3,EPOLL,STOP", "SPARK_4,NIO,STOP", "SPARK_4,EPOLL,KILL"})
    void everythingGoesUnmarkedWithin200MsOfTheAgentsEnd(Line line, String transport, String signal) throws Exception {
        Shuffle shuffle =
                host.start(line, Map.of("spark.shuffle.io.mode", transport)).shuffle(0, 20, 1, 1000);
        Reducer reducer = host.reducer();
        shuffle.fetch(reducer, 0).awaitEveryByte();
        try (WithheldTime withheld = new WithheldTime();
                Jvm agent = host.agentProcess()) {
            Fetch fetch = shuffle.fetch(reducer, 0);
            await().until(() -> agent.ask().equals("20") && host.dscp() == 10);
            assertThat(fetch.arrived()).isZero();

            agent.signal(signal);
            long startNanos = System.nanoTime();
            fetch.blocks().get(19).get();
            long endNanos = System.nanoTime();
            int dscp = host.dscp();
            long millis = withheld.grantedBetween(startNanos, endNanos).toMillis();

            System.out.println(line + " " + transport + " " + signal + ": " + millis + " ms");
            assertThat(millis).isLessThan(200);
            assertThat(dscp).isZero();
            fetch.awaitEveryByte();
        }
    }
}
