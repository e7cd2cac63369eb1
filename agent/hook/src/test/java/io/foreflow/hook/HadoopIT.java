package io.foreflow.hook;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeout;

import io.foreflow.hook.protocol.Events.Reason;
import io.foreflow.hook.protocol.Orders;
import io.foreflow.hook.rig.Fetcher;
import io.foreflow.hook.rig.HadoopLine;
import io.foreflow.hook.rig.MapOutputs;
import io.foreflow.hook.rig.MockAgent;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** The real ShuffleHandler on both Netties, with an agent that does as each test says. */
@ParameterizedClass(name = "{0}, TLS: {1}")
@CsvSource({"HADOOP_3_3,false", "HADOOP_3_3,true", "HADOOP_3_5,false", "HADOOP_3_5,true"})
class HadoopIT extends OnHost {
    private static final String KEEP_ALIVE = "-Dmapreduce.shuffle.connection-keep-alive.enable=true";

    private final HadoopLine line;
    private final boolean encrypted;

    HadoopIT(HadoopLine line, boolean encrypted) {
        this.line = line;
        this.encrypted = encrypted;
    }

    @Test
    void eachMapOfAnAuthorisedRequestWaitsForItsOwnRelease() throws Exception {
        MapOutputs outputs = host.start(line, encrypted).mapOutputs(20, 100_000);
        MockAgent agent = host.agent();
        Fetcher stranger = host.fetcher();
        stranger.send(outputs, "a wrong secret");
        assertThat(stranger.head()).startsWith("HTTP/1.1 401");

        Fetcher fetcher = host.fetcher().ask(outputs);
        long stream = agent.awaitHeard("asked", 20).get(0).number(0);
        for (int map = 0; map < 20; map++) {
            int sent = agent.heard("answered").size();
            // A lease may lapse on a busy machine, but the hook says so first.
            assertThat(sent <= map || !agent.heard("passed").isEmpty()).isTrue();
            agent.orders().release(stream, map);
            fetcher.expect(outputs, map, map + 1);
            assertThat(agent.awaitHeard("answered", map + 1).get(map).fields()).containsExactly(stream, map, 100_000L);
        }

        assertThat(fetcher.in.read()).isNegative();
        assertThat(agent.awaitHeard("disconnected", 1)).hasSameSizeAs(agent.heard("connected"));
        assertThat(agent.heard("opened"))
                .map(opened -> new String(opened.call(), UTF_8))
                .containsExactly(outputs.target());
        assertThat(agent.heard("stoodAside")).isEmpty();
    }

    /** The hold outlasts the server's own timeout for idle connections. A reducer that waited outside a block would blame every map for a broken connection. */
    @Test
    @Tag("timed")
    void aKeptConnectionsHeldReplyWaitsInsideItsBlockWhichTrickles() throws Exception {
        MapOutputs outputs = host.start(
                        line, encrypted, KEEP_ALIVE, "-Dmapreduce.shuffle.connection-keep-alive.timeout=2")
                .mapOutputs(4, 1000);
        MockAgent agent = host.agent(Duration.ofMillis(500), Duration.ofSeconds(100));
        Fetcher fetcher = host.fetcher().ask(outputs);
        agent.orders().release(agent.awaitHeard("asked", 4).get(0).number(0), Orders.ALL);
        fetcher.expect(outputs);

        fetcher.ask(outputs);
        long stream = agent.awaitHeard("asked", 8).get(4).number(0);
        agent.orders().release(stream, 0);
        fetcher.expect(outputs, 0, 1);
        int earlyBytes = outputs.segment(1).length - 1000 + 6;
        fetcher.in.mark(earlyBytes);
        assertThat(assertTimeout(Duration.ofSeconds(18), () -> fetcher.in.readNBytes(earlyBytes)))
                .isEqualTo(Arrays.copyOf(outputs.segment(1), earlyBytes));
        fetcher.in.reset();

        assertThat(agent.heard("answered").size() == 5 || !agent.heard("passed").isEmpty())
                .isTrue();
        agent.orders().release(stream, Orders.ALL);
        fetcher.expect(outputs, 1, 4);
        // Earlier releases make their timer before they have read its setting, so it never fires.
        if (line == HadoopLine.HADOOP_3_5) {
            assertThat(fetcher.in.read())
                    .as("the server still closes it when it is idle")
                    .isNegative();
        }
    }

    /** The agent releases nothing. */
    @Test
    void aBlockThatHasTooFewBytesToTrickleGoesAlone() throws Exception {
        MapOutputs outputs = host.start(line, encrypted).mapOutputs(2, 2);
        MockAgent agent = host.agent(Duration.ofMillis(500), Duration.ofSeconds(100));

        host.fetcher().ask(outputs).expect(outputs);

        assertThat(agent.awaitHeard("answered", 2)).allMatch(answer -> answer.number(2) == 2);
        assertThat(agent.heard("stoodAside")).isEmpty();
    }

    @Test
    void abandonedRepliesLeaveNoFileOpenAndNothingInTheBook() throws Exception {
        MapOutputs outputs = host.start(line, encrypted).mapOutputs(5, 2_000_000);
        MockAgent agent = host.agent();

        for (int reply = 0; reply < 12; reply++) {
            try (Fetcher fetcher = host.fetcher().ask(outputs)) {
                long stream = agent.awaitHeard("opened", reply + 1).get(reply).number(1);
                if (reply % 3 > 0) {
                    agent.orders().release(stream, reply % 3 == 1 ? 0 : 3);
                    fetcher.expect(outputs, 0, 1);
                }
            }
        }

        agent.awaitHeard("disconnected", 12);
        await().atMost(20, SECONDS).untilAsserted(() -> assertThat(host.server().openFiles())
                .noneMatch(file -> file.contains("file.out")));
        assertThat(agent.heard("stoodAside")).isEmpty();
        agent.close();
        assertThat(host.agent().heard()).extracting(MockAgent.Event::name).doesNotContain("connected", "opened");
    }

    @Test
    void aSlowReadersReplyIsMarkedAndGoesOnUnmarkedWithTheNextAgent() throws Exception {
        MapOutputs outputs = host.start(line, encrypted).mapOutputs(3, 20_000_000);
        MockAgent first = host.agent();
        Fetcher fetcher = host.fetcher().ask(outputs);
        first.orders().release(first.awaitHeard("asked", 3).get(0).number(0), 1);
        fetcher.expect(outputs, 0, 1);
        first.awaitHeard("progress", 1);
        first.awaitHeard("heldBack", 1);
        host.mark(first, 10);

        first.close();
        MockAgent next = host.agent();

        assertThat(host.dscp()).isZero();
        assertThat(next.heard("opened").get(0).fields().subList(2, 5))
                .as("maps, asked, answered")
                .isEqualTo(List.of(3, 3, 1));
        fetcher.expect(outputs, 1, 3);
        next.awaitHeard("ended", 1);
        next.close();
        assertThat(host.agent().heard("sentEarlier"))
                .map(sent -> sent.number(2))
                .containsExactly(3L);
    }

    /** The agent releases nothing. */
    @Test
    void noReplyIsHeldTowardsItsClientsDeadlineOrTheServersLimitOnConnections() throws Exception {
        MapOutputs outputs = host.start(line, encrypted, "-Dmapreduce.shuffle.max.connections=8")
                .mapOutputs(2, 1000);
        MockAgent agent = host.agent(Duration.ofSeconds(4), Duration.ofSeconds(20));

        host.fetcher().calling("AHC/2.1").ask(outputs).expect(outputs);
        Fetcher held = host.fetcher().ask(outputs);
        for (int crowd = 0; crowd < 4; crowd++) {
            host.fetcher().ask(outputs);
        }
        held.expect(outputs);

        agent.awaitHeard("answered", 4);
        assertThat(agent.heard("passed")).noneMatch(passed -> passed.fields().get(2) == Reason.LIMIT);
    }

    /** Netty 3's server has sent the lost map's header, and goes on to the next map whenever a block has gone. A later one refuses the whole request. */
    @Test
    void noLaterMapStandsInForOneWhoseFileIsLost() throws Exception {
        MapOutputs outputs = host.start(line, encrypted).mapOutputs(6, 1000);
        host.fetcher().ask(outputs).expect(outputs);
        Files.delete(outputs.dataFile(2));
        host.agent(Duration.ofSeconds(4), Duration.ofSeconds(1));

        Fetcher fetcher = host.fetcher();
        fetcher.send(outputs);

        if (line == HadoopLine.HADOOP_3_3) {
            assertThat(fetcher.head()).startsWith("HTTP/1.1 200");
            fetcher.expect(outputs, 0, 2);
            assertThat(fetcher.in.readAllBytes().length).isLessThan(outputs.segment(2).length);
        } else {
            assertThat(fetcher.head()).startsWith("HTTP/1.1 500");
        }
    }

    /** On Netty 3 the server then writes an error's report behind the maps that it has begun. */
    @Test
    void aFileThatIsDeletedDuringAHoldEndsOnlyItsReply() throws Exception {
        MapOutputs outputs = host.start(line, encrypted).mapOutputs(5, 1000);
        MockAgent agent = host.agent();
        Fetcher fetcher = host.fetcher().ask(outputs);
        long stream = agent.awaitHeard("asked", 5).get(0).number(0);

        Files.delete(outputs.dataFile(4));
        agent.orders().release(stream, line == HadoopLine.HADOOP_3_5 ? 3 : 1);

        fetcher.expect(outputs, 0, 4);
        agent.awaitHeard("disconnected", 1);
        agent.holding(false);
        MapOutputs others = new MapOutputs(outputs.local(), 4, 1000);
        host.fetcher().ask(others).expect(others);
        assertThat(agent.heard("stoodAside")).isEmpty();
    }
}
