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
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.BooleanSupplier;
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

    private final Loads loads = new Loads(cache);
    private final List<Integer> grants = new ArrayList<>();

    EmulatedCacheTest() {
        EmulatedDisks.readLines(agent, new CacheSession(cache, loads, file -> Optional.of(drive)
                .filter(d -> file.startsWith("/disk"))));
    }

    @Example
    void cachedBytesSkipTheDiskOnceAndFreeTheirMemory() {
        assertThat(ask("read 7 100 600 " + FILE)).isEqualTo("done 7\n");
        drive.disk.setCapacity(0);
        assertThat(ask("read 8 200 500 " + FILE)).isEqualTo("cached 8\n");

        send(200, 300).giveUp();
        send(200, 300).giveUp();
        assertThat(grants).containsExactly(300);
        assertThat(cache.usedBytes()).isEqualTo(300);
        assertThat(cache.readBytes() - cache.servedBytes()).isEqualTo(300);

        tell("drop 0 200 " + FILE);
        assertThat(cache.usedBytes()).isEqualTo(200);
    }

    @Example
    void theOldestBytesMakeRoom() {
        Path other = FILE.resolveSibling("other");
        ask("read 1 0 600 " + FILE);
        assertThat(ask("read 2 0 600 " + other)).isEqualTo("done 2\n");

        assertThat(cache.usedBytes()).isEqualTo(1000);
        assertThat(cache.runAt(other, 0, 600)).isEqualTo(600);
    }

    @Example
    void aServerWaitsForQueuedLoadsAndReadsOnlyTheRestItself() {
        drive.disk.setCapacity(0);
        tell("read 1 0 100 " + FILE);
        tell("read 2 100 200 " + FILE);
        send(0, 450);

        drive.disk.setCapacity(1);
        drive.wake();
        runUntil(() -> grants.stream().mapToInt(bytes -> bytes).sum() == 450);

        assertThat(grants).containsExactly(100, 200, 150);
        assertThat(cache.servedBytes()).isEqualTo(300);
    }

    @Example
    void aServerThatSendsNothingHoldsItsStreamBack() {
        ServerRead read = send(0, 100_000_000);
        runUntil(() -> !drive.disk.isWanted());
        assertThat(grants).hasSize(ServerRead.GRANTS_AHEAD);

        read.grantSent();
        runUntil(() -> !drive.disk.isWanted());
        assertThat(grants).hasSize(ServerRead.GRANTS_AHEAD + 1);
    }

    @Example
    void refusesAFileOnNoDisk() {
        assertThat(ask("read 1 0 10 /elsewhere/file")).isEqualTo("refused 1\n");
    }

    @Property(seed = "1", tries = 200)
    void badLinesCostNoMemory(@ForAll @Chars({'0', '9', ' ', '/', '-', '\n', '\0', 'x'}) String rest) {
        EmulatedCache own = new EmulatedCache(1000);
        EmbeddedChannel channel = new EmbeddedChannel();
        EmulatedDisks.readLines(channel, new CacheSession(own, new Loads(own), file -> Optional.of(drive)));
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

                ranges.add(FILE, offset, length);
                expected.set(offset, offset + length);
            } else {
                ranges.drop(FILE, offset, length);
                expected.clear(offset, offset + length);
            }
            assertThat(ranges.usedBytes()).isEqualTo(expected.cardinality());
        }
    }

    private ServerRead send(long offset, int length) {
        ServerRead read = new ServerRead(new Extent(drive, FILE, offset, length), cache, loads, grants::add);
        read.advance();
        return read;
    }

    private void runUntil(BooleanSupplier condition) {
        Awaitility.await().pollInSameThread().pollInterval(Duration.ofMillis(5)).until(() -> {
            agent.runPendingTasks();
            return condition.getAsBoolean();
        });
    }

    private void tell(String line) {
        agent.writeInbound(Unpooled.copiedBuffer(line + "\n", StandardCharsets.UTF_8));
    }

    private String ask(String line) {
        tell(line);
        runUntil(() -> !agent.outboundMessages().isEmpty());
        ByteBuf answer = agent.readOutbound();
        String text = answer.toString(StandardCharsets.UTF_8);
        answer.release();
        return text;
    }
}
