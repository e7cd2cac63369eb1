package io.foreflow.hook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.hook.door.RawAgent;
import io.foreflow.hook.protocol.Events.Reason;
import io.foreflow.hook.rig.Line;
import io.foreflow.hook.rig.MockAgent;
import io.foreflow.hook.rig.Reducer;
import io.foreflow.hook.rig.Shuffle;
import io.foreflow.hook.rig.Shuffle.Fetch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever an agent does, every byte arrives, and the next agent finds a hook that works. */
class BadAgentsIT extends OnHost {
    private static final int WELCOME = 1;
    private static final int RENEW = 2;

    @ParameterizedTest
    @EnumSource
    void anAgentThatNeverReleasesTripsNeitherSidesTimeout(Line line) throws Exception {
        Shuffle shuffle = host.start(line, Map.of("spark.shuffle.io.connectionTimeout", "3s"))
                .shuffle(0, 5, 1, 1000);
        MockAgent agent = host.agent(Duration.ofMillis(500), Duration.ofSeconds(7));

        shuffle.fetch(host.reducer(), 0).awaitEveryByte();

        assertThat(agent.awaitHeard("answered", 5)).hasSize(5);
        assertThat(agent.heard("passed")).allMatch(event -> event.fields().get(2) != Reason.ASIDE);
    }

    @Test
    void rubbishEndsTheLink() throws Exception {
        Shuffle shuffle = host.start(Line.SPARK_3).shuffle(0, 20, 1, 1000);
        Reducer reducer = host.reducer();
        Random random = new Random(1);
        for (int round = 0; round < 10; round++) {
            try (RawAgent agent = new RawAgent(host.hookDirectory())) {
                agent.order(WELCOME, welcome(1));
                agent.order(RENEW, renewal());
                Fetch fetch = shuffle.fetch(reducer, 0);
                byte[] rubbish = new byte[200];
                random.nextBytes(rubbish);
                if (round % 2 == 0) {
                    agent.write(rubbish);
                } else {
                    agent.order(1 + round / 2 % 4, Arrays.copyOf(rubbish, 3));
                }
                agent.awaitHangUp();
                fetch.awaitEveryByte();
            }
        }
        assertThat(host.agent().heard("sentEarlier")).hasSize(10);
    }

    @Test
    void anAgentThatInsistsOnANewerVersionIsLeft() throws Exception {
        Shuffle shuffle = host.start(Line.SPARK_3).shuffle(0, 5, 1, 1000);

        try (RawAgent agent = new RawAgent(host.hookDirectory())) {
            agent.order(WELCOME, welcome(2));
            agent.awaitHangUp();
        }

        shuffle.fetch(host.reducer(), 0).awaitEveryByte();
        await().atMost(Duration.ofSeconds(60)).until(() -> host.server().log().contains("in version 2"));
    }

    @Test
    void aNewerAgentsExtraOrdersAndFieldsAreSkipped() throws Exception {
        host.start(Line.SPARK_3);

        try (RawAgent agent = new RawAgent(host.hookDirectory())) {
            agent.order(WELCOME, Arrays.copyOf(welcome(1), 40));
            agent.order(99, new byte[100]);
            agent.order(RENEW, Arrays.copyOf(renewal(), 40));
            agent.write(new byte[] {0, 0, 77, 0});
            agent.awaitHangUp();
        }

        await().atMost(Duration.ofSeconds(60)).until(() -> host.server().log().contains("no frame has 19712 bytes"));
    }

    @Test
    void anAgentThatStopsReadingIsDroppedAndThenToldEverything() throws Exception {
        Shuffle shuffle = host.start(Line.SPARK_3).shuffle(0, 1000, 1, 100);
        MockAgent agent = host.agent();
        Reducer reducer = host.reducer();

        CompletableFuture<Void> thaw = agent.freeze();
        int streams = 0;
        for (; !host.server().log().contains("stopped reading"); streams++) {
            shuffle.fetch(reducer, 0).awaitEveryByte();
        }
        thaw.complete(null);

        agent.awaitHeard("replayed", 2);
        assertThat(agent.heard("sentEarlier").size() + agent.heard("opened").size())
                .isGreaterThanOrEqualTo(streams);
        assertThat(streams)
                .as("it was for the 4 MB of events, and not for silence")
                .isLessThan(100);
    }

    private static byte[] welcome(int version) {
        return ByteBuffer.allocate(12)
                .putInt(version)
                .putInt(4000)
                .putInt(100_000)
                .array();
    }

    private static byte[] renewal() {
        return ByteBuffer.allocate(9).put((byte) 1).putInt(0).putInt(150).array();
    }
}
