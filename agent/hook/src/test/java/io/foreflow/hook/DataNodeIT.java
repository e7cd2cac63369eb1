package io.foreflow.hook;

import static io.foreflow.hook.rig.SmallHdfs.FILE_BYTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.foreflow.hook.protocol.BlockCall;
import io.foreflow.hook.protocol.Events.Reason;
import io.foreflow.hook.protocol.Orders;
import io.foreflow.hook.rig.MockAgent;
import io.foreflow.hook.rig.MockAgent.Event;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The hook in a real DataNode. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DataNodeIT extends OnHost {
    private static final Duration LONG = Duration.ofSeconds(100);

    @Test
    void onlyAReadThatMissesWaitsAndItGoesChunkByChunk() throws Exception {
        host.startHdfs("write", "range:7:9000000", "range:1001:5000000", "stream:20000000:20000100");
        MockAgent agent = host.agent(LONG, LONG);
        BlockCall block = write(agent);
        assertThat(block.fileBytes).isEqualTo(FILE_BYTES);
        assertThat(Path.of(block.checksumFile)).isRegularFile();
        assertThat(block.device).isEqualTo(Files.getAttribute(home, "unix:dev"));
        assertThat(step().get()).isEqualTo("right");

        evict(block);
        Future<String> read = step();
        Event opened = agent.awaitHeard("opened", 1).get(0);
        BlockCall call = BlockCall.decode(opened.call());
        assertThat(List.of(call.file, call.start, call.end)).isEqualTo(List.of(block.file, 1001L, 5_000_000L));
        for (int chunk = 0; chunk < 3; chunk++) {
            assertThat(agent.awaitHeard("asked", chunk + 1).get(chunk).number(1))
                    .isEqualTo(chunk);
            agent.orders().release(opened.number(1), chunk);
        }
        assertThat(read.get()).isEqualTo("right");
        agent.awaitHeard("disconnected", 1);
        assertThat(agent.heard("asked"))
                .hasSize(3)
                .anyMatch(asked -> asked.fields().get(2).equals(true));

        evict(block);
        Future<String> abandoned = step();
        Event stream = agent.awaitHeard("opened", 2).get(1);
        assertThat(BlockCall.decode(stream.call()).end).isEqualTo(FILE_BYTES);
        agent.orders().release(stream.number(1), Orders.ALL);
        assertThat(abandoned.get()).isEqualTo("right");
        agent.awaitHeard("disconnected", 2);
        assertThat(agent.heard("stoodAside")).isEmpty();
    }

    @Test
    void aReadEndsThoughItsAgentNeverReleasesOrFallsSilentOrDies() throws Exception {
        String all = "stream:0:" + FILE_BYTES;
        host.startHdfs("write", "range:0:5000000", all, all);
        MockAgent stubborn = host.agent(Duration.ofMillis(500), LONG);
        BlockCall block = write(stubborn);
        evict(block);
        assertThat(step().get()).isEqualTo("right");
        stubborn.awaitHeard("ended", 1);
        assertThat(stubborn.heard("passed")).anyMatch(passed -> passed.fields().get(2) == Reason.LIMIT);
        stubborn.close();

        MockAgent agent = host.agent(LONG, LONG);
        evict(block);
        Future<String> read = step();
        agent.awaitHeard("asked", 1);
        agent.renewing(false);
        assertThat(read.get()).isEqualTo("right");

        agent.renewing(true);
        evict(block);
        read = step();
        agent.awaitHeard("opened", 2);
        agent.close();
        assertThat(read.get()).isEqualTo("right");
    }

    @Test
    void theHoldsOfOneReadComeToUnderFourSeconds() throws Exception {
        host.startHdfs("write", "stream:0:" + FILE_BYTES);
        MockAgent agent = host.agent(LONG, LONG);
        evict(write(agent));

        Future<String> read = step();
        long stream = agent.awaitHeard("opened", 1).get(0).number(1);
        for (int chunk = 0; chunk < 4; chunk++) {
            agent.awaitHeard("asked", chunk + 1);
            Thread.sleep(1000);
            agent.orders().release(stream, chunk);
        }

        assertThat(read.get(20, SECONDS)).isEqualTo("right");
    }

    @Test
    void aShortReadIsLeftAloneUnlessItIsOfAFooter() throws Exception {
        host.startHdfs("write", "range:100000:165536", "range:" + (FILE_BYTES - 8) + ":" + FILE_BYTES);
        MockAgent agent = host.agent();
        agent.holding(false);
        evict(write(agent));

        assertThat(List.of(step().get(), step().get())).containsOnly("right");

        assertThat(BlockCall.decode(agent.awaitHeard("opened", 1).get(0).call()).start)
                .isEqualTo(FILE_BYTES - 8);
    }

    private BlockCall write(MockAgent agent) throws Exception {
        assertThat(step().get()).isEqualTo("right");
        return BlockCall.decode(agent.awaitHeard("accepted", 1).get(0).call());
    }

    private Future<String> step() {
        FutureTask<String> answer = new FutureTask<>(host.server()::ask);
        new Thread(answer).start();
        return answer;
    }

    private void evict(BlockCall block) throws Exception {
        assumeTrue(Set.of("ext4", "xfs").contains(Files.getFileStore(home).type()), "the files must be on a device");
        String script = "sync \"$0\" && dd if=\"$0\" iflag=nocache count=0";
        assertThat(new ProcessBuilder("sh", "-c", script, block.file).start().waitFor())
                .isZero();
    }
}
