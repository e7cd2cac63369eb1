package io.foreflow.agent.tables;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.frameworks.Allowance;
import io.foreflow.agent.scheduler.cost.DiskCost;
import io.foreflow.agent.scheduler.queue.DiskQueue;
import io.foreflow.agent.scheduler.scans.ScanMemory;
import io.foreflow.agent.server.pagecache.BlockDisk;
import io.foreflow.agent.session.FakeTimers;
import io.foreflow.hook.protocol.BlockCall;
import io.foreflow.hook.protocol.Orders;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class DataNodeTest implements BlockDisk {
    private static final long MB = 1 << 20;
    private static final long DEVICE = 7;

    private record Loading(BlockFiles files, Runnable begun, CompletableFuture<Long> ended) {}

    private final Queue<Loading> loads = new ArrayDeque<>();
    private final List<BlockFiles> flushed = new ArrayList<>();
    private final List<Object> released = new ArrayList<>();
    private final FakeTimers timers = new FakeTimers();
    private final Allowance heap = new Allowance(2000);
    private final Queue<Runnable> looks = new ArrayDeque<>();
    private long device = DEVICE;
    private boolean isDiskMoving;
    private boolean isActive = true;
    private long shuffleBytes;
    private int lookUps;
    private boolean areWritesBehind;

    private final Orders orders = (Orders) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Orders.class},
            (self, method, fields) -> released.add(fields[1]));
    private final Tables tables = new Tables(
            timers,
            new ScanMemory(() -> 1000 * MB, () -> shuffleBytes),
            () -> areWritesBehind,
            () -> isActive,
            this::find,
            looks::add,
            new SimpleMeterRegistry());
    private final DataNode node = tables.dataNode(orders, 5, heap);

    @Test
    void aReadGoesOnceItsLoadHasBegun() throws IOException {
        assertThat(node.opened(1, call(DEVICE, 0, 3 * MB))).isTrue();
        node.asked(1, 0);
        assertThat(released).isEmpty();

        loads.element().begun.run();

        assertThat(released).containsExactly(1);
    }

    @Test
    void aBlockThatCannotBeLoadedIsLeftToTheDataNode() throws IOException {
        node.opened(1, call(DEVICE, 0, 30 * MB));
        node.asked(1, 0);

        while (!loads.isEmpty()) {
            endLoad(-1);
        }

        assertThat(released).containsExactly(Orders.ALL);
        assertThat(heap.takenBytes()).isZero();
    }

    @Test
    void aDirectoryWhoseLoadsKeepFailingIsAProblemBesideOneThatWorksUntilItIsMended() throws IOException {
        readBlockIn("/closed", -1);
        assertThat(tables.problem()).as("of one deleted block").isEmpty();

        for (int second = 0; second < 3; second++) {
            timers.passMillis(1000);
            readBlockIn("/closed", -1);
            for (int block = 0; block < 20; block++) {
                readBlockIn("/open", MB);
            }
        }
        assertThat(tables.problem().orElseThrow()).contains("blocks in /closed/current.");

        timers.passMillis(5000);
        readBlockIn("/closed", MB);
        assertThat(tables.problem()).isEmpty();
    }

    @Test
    void aDirectoryThatTheAgentCannotEnterIsAProblem() throws IOException {
        for (int stream = 0; stream < 3; stream++) {
            node.opened(stream, unresolved(Path.of("/missing")));
            endLook();
            timers.passMillis(2000);
        }

        assertThat(tables.problem().orElseThrow()).contains("/missing/current");
    }

    private void readBlockIn(String directory, long diskBytes) throws IOException {
        String file = directory + "/current/BP-1/blk_1";
        node.opened(1, new BlockCall(file, file + ".meta", DEVICE, 64 * MB, 0, MB, "client").encode());
        node.asked(1, 0);
        endLoad(diskBytes);
    }

    @Test
    void nonsenseAndOtherDisksAreLeftAlone() throws IOException {
        assertThat(node.opened(1, new byte[] {1, 2, 3})).isFalse();
        assertThat(node.opened(2, call(DEVICE, -1, MB))).isFalse();
        assertThat(node.opened(3, call(DEVICE, 0, Long.MAX_VALUE))).isFalse();
        assertThat(node.opened(4, call(DEVICE + 1, 0, MB))).isFalse();

        node.opened(5, call(DEVICE, 0, 30 * MB));
        node.asked(5, 3);
        assertThat(released).containsExactly(Orders.ALL);
        assertThat(loads).isEmpty();
    }

    @Test
    void loadsOnADiskThatHangsAreBoundedByTheHooksMemory() throws IOException {
        for (int stream = 0; stream < 100; stream++) {
            node.opened(stream, call(DEVICE, 0, MB));
            node.asked(stream, 0);
            node.ended(stream);
        }
        assertThat(loads).hasSize(2);

        node.closed();
        endLoad(Integer.MAX_VALUE);
        endLoad(Integer.MAX_VALUE);
        assertThat(heap.takenBytes()).isZero();
    }

    @Test
    void aWrittenBlockIsFlushedOnlyWhereItCrowdsShuffles() throws IOException {
        node.written(call(DEVICE, 0, 64 * MB));
        assertThat(flushed).isEmpty();

        shuffleBytes = 600 * MB;
        node.written(call(DEVICE, 0, 64 * MB));
        assertThat(flushed).containsExactly(new BlockFiles("/blk_1", "/blk_1.meta", 5));
    }

    @Test
    void anAgentThatStopsActingLetsReadsGoAndTouchesNothing() throws IOException {
        shuffleBytes = 600 * MB;
        node.opened(1, call(DEVICE, 0, 30 * MB));
        isActive = false;

        node.asked(1, 0);
        node.written(call(DEVICE, 0, 64 * MB));

        assertThat(node.opened(2, call(DEVICE, 0, MB))).isFalse();
        assertThat(released).containsExactly(Orders.ALL);
        assertThat(loads).isEmpty();
        assertThat(flushed).isEmpty();
    }

    @Test
    void aLongReadThatNeedsItsDiskWaitsUpToTwoSecondsWhileThatWritesWhatIsBehind() throws IOException {
        isDiskMoving = true;
        readFirstStepWhileWritesAreBehind(2 * MB);
        assertOnlyAShortReadGoesForTwoSeconds();
    }

    @Test
    @ExpectedToFail(value = "only reading its first step shows that it is cold", withExceptions = AssertionError.class)
    void firstStepOfColdReadWaitsForPendingWrites() throws IOException {
        isDiskMoving = true;
        areWritesBehind = true;
        node.opened(1, call(DEVICE, 0, 30 * MB));
        node.asked(1, 0);
        assertOnlyAShortReadGoesForTwoSeconds();
    }

    @Test
    void aLongReadWhoseFooterNeededTheDiskWaitsForWritesBeforeItsFirstStep() throws IOException {
        isDiskMoving = true;
        areWritesBehind = true;
        node.opened(3, call(DEVICE, 64 * MB - 8, 64 * MB));
        node.asked(3, 0);
        endLoad(64 << 10);
        node.ended(3);

        node.opened(1, call(DEVICE, 0, 30 * MB));
        node.asked(1, 0);

        assertOnlyAShortReadGoesForTwoSeconds();
    }

    @Test
    void aCachedReadWaitsForNoWrites() throws IOException {
        isDiskMoving = true;

        readFirstStepWhileWritesAreBehind(0);

        assertThat(loads).isNotEmpty();
    }

    @Test
    void aReadOfAnIdleDiskWaitsForNoOtherDisksWrites() throws IOException {
        readFirstStepWhileWritesAreBehind(2 * MB);

        timers.passMillis(100);

        assertThat(loads).isNotEmpty();
    }

    @Test
    void aDataDirectorysLinksAndDeviceAreFoundApartFromTheLoopAndAgainAfterItWasAway(@TempDir Path home)
            throws IOException {
        device = (Long) Files.getAttribute(home, "unix:dev");
        Path real = home.toRealPath().resolve("disk");
        byte[] call = unresolved(Files.createSymbolicLink(home.resolve("data"), real));
        assertThat(node.opened(1, call)).isTrue();
        endLook();
        assertThat(released).containsExactly(Orders.ALL);

        Files.createDirectories(real.resolve("current"));
        timers.passMillis(2000);
        node.opened(2, call);
        endLook();
        node.opened(3, call);
        node.asked(3, 0);

        assertThat(loads.element().files.data()).isEqualTo(real + "/current/BP-1/blk_1");
    }

    @Test
    void theFirstReadOfADirectoryWaitsForTheLookButNotForADiskThatHangs(@TempDir Path home) throws IOException {
        device = (Long) Files.getAttribute(home, "unix:dev");
        Files.createDirectories(home.resolve("current"));
        node.opened(1, unresolved(Path.of("/hung")));
        looks.remove();
        timers.passMillis(200);
        assertThat(released).containsExactly(Orders.ALL);
        assertThat(node.opened(2, unresolved(Path.of("/hung")))).isFalse();
        assertThat(heap.takenBytes()).isZero();

        node.opened(3, unresolved(home));
        node.asked(3, 0);
        endLook();

        assertThat(loads).hasSize(1);
    }

    @Test
    void aDeviceThatIsLeftAloneIsLookedUpOnlyEveryTwoSeconds() throws IOException {
        for (int stream = 0; stream < 10; stream++) {
            node.opened(stream, call(DEVICE + 1, 0, MB));
        }
        assertThat(lookUps).isOne();

        device = DEVICE + 1;
        timers.passMillis(2000);
        assertThat(node.opened(10, call(device, 0, MB))).isTrue();
    }

    private void assertOnlyAShortReadGoesForTwoSeconds() throws IOException {
        node.opened(2, call(DEVICE, 0, MB));
        node.asked(2, 0);
        timers.passMillis(1950);
        assertThat(loads).hasSize(1);
        timers.passMillis(100);
        assertThat(loads).hasSizeGreaterThan(1);
    }

    private void readFirstStepWhileWritesAreBehind(long diskBytes) throws IOException {
        areWritesBehind = true;
        node.opened(1, call(DEVICE, 0, 30 * MB));
        node.asked(1, 0);
        assertThat(loads).hasSize(1);
        loads.element().begun.run();
        endLoad(diskBytes);
        assertThat(released).as("only one step goes before the wait").containsExactly(0);
        assertThat(loads).hasSize(diskBytes == 0 ? 1 : 0);
        node.asked(1, 1);
    }

    private void endLook() {
        looks.remove().run();
        timers.passMillis(1);
    }

    private static byte[] unresolved(Path directory) throws IOException {
        String file = directory + "/current/BP-1/blk_1";
        return new BlockCall(file, file + ".meta", BlockCall.UNRESOLVED, 64 * MB, 0, MB, "client").encode();
    }

    private Optional<BlockDisk> find(long number) {
        lookUps++;
        return number == device ? Optional.of(this) : Optional.empty();
    }

    private static byte[] call(long device, long start, long end) throws IOException {
        return new BlockCall("/blk_1", "/blk_1.meta", device, 64 * MB, start, end, "client").encode();
    }

    private void endLoad(long diskBytes) {
        loads.remove().ended.complete(diskBytes);
        timers.passMillis(1);
    }

    @Override
    public CompletableFuture<Long> load(BlockFiles files, long start, long end, boolean overtakes, Runnable begun) {
        Loading load = new Loading(files, begun, new CompletableFuture<>());
        loads.add(load);
        return load.ended;
    }

    @Override
    public void drop(BlockFiles files, long start, long end) {}

    @Override
    public void flush(BlockFiles files) {
        flushed.add(files);
    }

    @Override
    public long movedBytes() {
        return isDiskMoving ? timers.nanoTime() : 0;
    }

    @Override
    public DiskQueue order() {
        return new DiskQueue(new DiskCost(), DiskCost.USUAL_SEEK_BYTES, null);
    }
}
