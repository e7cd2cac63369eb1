package io.foreflow.lab.emulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.settings.SettingsFile;
import io.foreflow.lab.scenario.DiskModel;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import org.awaitility.Awaitility;

class EmulatedCacheTest {
    private static final Path FILE = Path.of("/disk/a file");

    private final EmulatedCache cache = new EmulatedCache(1000);
    private final EmbeddedChannel agent = new EmbeddedChannel();
    private final Drive drive = new Drive(
            new DiskArm("disk", SettingsFile.parse("{}", DiskModel.class), System.nanoTime()), agent.eventLoop());

    EmulatedCacheTest() {
        CacheSession.serve(agent, cache, file -> Optional.of(drive).filter(d -> file.startsWith("/disk")));
    }

    @Example
    void cachedBytesSkipTheDiskOnceAndFreeTheirMemory() {
        assertThat(ask("read 7 100 600 " + FILE)).isEqualTo("done 7\n");
        assertThat(ask("read 8 700 600 " + FILE)).isEqualTo("refused 8\n");

        drive.disk.setCapacity(0);
        assertThat(fetchAtOnce(200, 300)).isEqualTo(300);
        assertThat(fetchAtOnce(200, 300)).isZero();
        assertThat(cache.usedBytes()).isEqualTo(300);
        assertThat(cache.readBytes() - cache.servedBytes()).isEqualTo(300);

        tell("drop 0 200 " + FILE);
        assertThat(cache.usedBytes()).isEqualTo(200);
        agent.close();
        assertThat(cache.usedBytes()).isZero();
    }

    @Example
    void aDropEndsAReadThatIsUnderWay() {
        drive.disk.setCapacity(0);
        tell("read 1 0 1000 " + FILE);
        assertThat(ask("drop 0 1000 " + FILE)).isEqualTo("refused 1\n");
        assertThat(cache.usedBytes()).isZero();
    }

    @Example
    void refusesAFileOnNoDisk() {
        assertThat(ask("read 1 0 10 /elsewhere/file")).isEqualTo("refused 1\n");
    }

    @Property(seed = "1", tries = 200)
    void badLinesCostNoMemory(@ForAll @Chars({'0', '9', ' ', '/', '-', '\n', '\0', 'x'}) String rest) {
        EmulatedCache own = new EmulatedCache(1000);
        EmbeddedChannel channel = new EmbeddedChannel();
        CacheSession.serve(channel, own, file -> Optional.of(drive));
        channel.writeInbound(Unpooled.copiedBuffer("read 1 0 9" + rest + "\n", StandardCharsets.UTF_8));
        assertThat(own.usedBytes()).isBetween(0L, 1000L);
        channel.finishAndReleaseAll();
        assertThat(own.usedBytes()).isZero();
    }

    @Property(seed = "1", tries = 100)
    void rangesAgreeWithABitSet(@ForAll Random random) {
        EmulatedCache ranges = new EmulatedCache(1000);
        BitSet expected = new BitSet();
        for (int step = 0; step < 50; step++) {
            int offset = random.nextInt(100);
            int length = 1 + random.nextInt(30);
            if (random.nextBoolean()) {
                assertThat(ranges.reserve(length)).isTrue();
                ranges.add(FILE, offset, length);
                expected.set(offset, offset + length);
            } else {
                ranges.drop(FILE, offset, length);
                expected.clear(offset, offset + length);
            }
            assertThat(ranges.usedBytes()).isEqualTo(expected.cardinality());
        }
    }

    private int fetchAtOnce(long offset, int length) {
        EmbeddedChannel client = new EmbeddedChannel();
        Responses responses = new Responses(client, cache, () -> {});
        responses.startBlock(new Extent(drive, FILE, offset, length));
        responses.addPayload(Unpooled.wrappedBuffer(new byte[length]));
        responses.pump();
        responses.close();
        ByteBuf sent = client.readOutbound();
        return sent == null ? 0 : sent.readableBytes();
    }

    private void tell(String line) {
        agent.writeInbound(Unpooled.copiedBuffer(line + "\n", StandardCharsets.UTF_8));
    }

    private String ask(String line) {
        tell(line);
        Awaitility.await().pollInSameThread().pollInterval(Duration.ofMillis(5)).until(() -> {
            agent.runPendingTasks();
            return !agent.outboundMessages().isEmpty();
        });
        ByteBuf answer = agent.readOutbound();
        String text = answer.toString(StandardCharsets.UTF_8);
        answer.release();
        return text;
    }
}
