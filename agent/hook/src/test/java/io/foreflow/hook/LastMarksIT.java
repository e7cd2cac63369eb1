package io.foreflow.hook;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.hook.protocol.Orders;
import io.foreflow.hook.rig.Fetcher;
import io.foreflow.hook.rig.HadoopLine;
import io.foreflow.hook.rig.Line;
import io.foreflow.hook.rig.MapOutputs;
import io.foreflow.hook.rig.MockAgent;
import io.foreflow.hook.rig.Shuffle;
import java.nio.channels.FileChannel;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The kernel goes on sending what a socket holds when no lease can reach that socket any more. */
class LastMarksIT extends OnHost {
    /** Netty 3 takes a short file for no error, and waits for more of it. */
    @ParameterizedTest(name = "{0}, after a failed read: {1}")
    @CsvSource({"HADOOP_3_3,false", "HADOOP_3_5,false", "HADOOP_3_5,true"})
    void aSocketThatIsClosedWithBytesUnsentLosesItsMark(HadoopLine line, boolean readFails) throws Exception {
        MapOutputs outputs = host.start(line, false).mapOutputs(2, 300_000);
        MockAgent agent = host.agent();
        Fetcher fetcher = host.fetcher().ask(outputs);
        host.mark(agent, 10);
        if (readFails) {
            try (FileChannel file = FileChannel.open(outputs.dataFile(1), WRITE)) {
                file.truncate(0);
            }
        }

        agent.orders().release(agent.awaitHeard("asked", 2).get(0).number(0), Orders.ALL);
        agent.awaitHeard("disconnected", 1);

        assertThat(host.dscp()).isZero();
        fetcher.expect(outputs, 0, 1);
    }

    @ParameterizedTest
    @CsvSource({"NIO", "EPOLL"})
    void aSocketGetsItsOwnDscpBack(String transport) throws Exception {
        Shuffle shuffle = host.start(
                        Line.SPARK_3,
                        Map.of("spark.shuffle.io.mode", transport, "dscp", "8", "java.net.preferIPv4Stack", "true"))
                .shuffle(0, 1, 1, 1000);
        MockAgent agent = host.agent();
        shuffle.fetch(host.reducer(), 0);
        host.mark(agent, 7);

        agent.close();

        assertThat(await().until(host::dscp, dscp -> dscp != 7)).isEqualTo(8);
    }
}
