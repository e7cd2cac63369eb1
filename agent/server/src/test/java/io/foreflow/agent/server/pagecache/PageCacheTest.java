package io.foreflow.agent.server.pagecache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.agent.disks.DiskMonitor;
import io.foreflow.agent.disks.FakeDisk;
import io.foreflow.agent.scheduler.Load.Outcome;
import io.foreflow.agent.scheduler.cost.DiskCost;
import io.foreflow.agent.scheduler.queue.DiskQueue;
import io.foreflow.agent.server.Cache.Range;
import io.foreflow.agent.session.AgentLoop;
import io.foreflow.agent.session.FakeTimers;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Against this machine's own kernel. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PageCacheTest {
    private static final int MIB = 1 << 20;

    private static final AgentLoop LOOP = new AgentLoop(Throwable::printStackTrace);

    private final PageCache cache = new PageCache(
            LOOP.timers,
            Long.MAX_VALUE,
            new DiskMonitor(Collections.nCopies(8, Path.of("/")), List.of(), DiskCost.USUAL_SEEK_BYTES, LOOP.timers));
    private Path file = Path.of("");

    @BeforeEach
    void write(@TempDir Path directory) throws IOException {
        file = Files.write(directory.resolve("data"), new byte[24 * MIB]);
    }

    @Test
    void whatWasJustWrittenCostsNoRead() {
        assertThat(load(1, 24 * MIB - 1)).isEqualTo(Outcome.WAS_CACHED);
    }

    @Test
    void aCheckTellsWhetherAllOfARangeIsCachedAndDoesNotLoadIt() throws IOException {
        DiskFiles.evict(file);
        long pinnedBytes = DiskFiles.PINNED_BYTES_MAX;

        DiskFiles.whilePinned(file, MIB, pinnedBytes, () -> {
            assertThat(cache.isCached(new Range(0, file, MIB + 1, pinnedBytes - 1))
                            .join())
                    .isTrue();
            assertThat(cache.isCached(new Range(0, file, MIB, 4 * MIB)).join()).isFalse();
            assertThat(cache.isCached(new Range(0, file, 0, 24 * MIB)).join()).isFalse();
        });

        assertThat(DiskFiles.loadedBytes(file, 0, 24 * MIB)).isLessThan(MIB);
    }

    @Test
    void aCheckOfAColdBlockCostsItsDiskNoSeekWhereLinuxTellsWhatIsCached() throws IOException {
        DiskFiles.evict(file);

        assertThat(cache.isCached(new Range(0, file, 0, MIB)).join()).isFalse();
        assertThat(cache.isCached(new Range(0, file, 3 * MIB + 1, MIB)).join()).isFalse();

        assertThat(DiskFiles.loadedBytes(file, 0, 24 * MIB)).isZero();
    }

    @Test
    void aDirectoryWhoseDiskIsReplacedGetsAQueueWithTheNewDisksCost() {
        FakeTimers timers = new FakeTimers();
        DiskMonitor monitor = FakeDisk.monitorOf(List.of(file.resolveSibling("unread")), List.of(), timers);
        List<FakeDisk> mounted = new ArrayList<>(List.of(new FakeDisk("sda")));
        monitor.start(directory -> List.copyOf(mounted));
        timers.passMillis(1);
        PageCache own = new PageCache(timers, Long.MAX_VALUE, monitor);
        DiskCost oldCost = own.queueOf(0).cost();
        own.load(new Range(0, file, 0, MIB)).join();
        own.queueOf(0);

        mounted.set(0, new FakeDisk("sdb"));
        timers.passMillis(6000);

        assertThat(own.queueOf(0).cost()).isSameAs(monitor.costOf(0)).isNotSameAs(oldCost);
    }

    @Test
    void aLoadBringsInAllOfItsRangeAndNoMore() throws IOException {
        DiskFiles.evict(file);

        assertThat(load(MIB + 1, 20 * MIB - 2)).isEqualTo(Outcome.FROM_DISK);

        assertThat(DiskFiles.loadedBytes(file, MIB, 21 * MIB)).isEqualTo(20 * MIB);
        assertThat(DiskFiles.loadedBytes(file, 0, 24 * MIB)).isEqualTo(20 * MIB);
    }

    @Test
    void aLoadThatIsMostlyCachedStillTellsWhatTheDiskRead() throws Exception {
        DiskFiles.evict(file);
        load(0, 18 * MIB);

        Range all = new Range(0, file, 0, 24 * MIB);
        assertThat(LOOP.submit(() -> cache.load(all)).get().join()).isBetween(6L * MIB, 12L * MIB - 1);
    }

    /** Only root may see which list a page is on, but Linux counts what a process has used. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLoadUsesEachPageTwiceWhichMakesItActive(boolean wasCached) throws IOException {
        if (!wasCached) {
            DiskFiles.evict(file);
        }
        long before = usedBytes();

        load(0, 24 * MIB);

        assertThat(usedBytes() - before).isGreaterThanOrEqualTo(48 * MIB);
    }

    @Test
    void aLoadBesideTablesComesInSlicesAndWhole() throws Exception {
        DiskFiles.evict(file);
        DiskPages pages = new DiskPages(0, new AtomicLong(), new DroppablePages());
        DiskQueue order = new DiskQueue(new DiskCost(), DiskCost.USUAL_SEEK_BYTES, null);
        SlicedLoad load = new SlicedLoad(new Range(0, file, MIB + 1, 20 * MIB - 2), pages, order, LOOP.timers);
        boolean hasMore = LOOP.submit(() -> {
                    order.add(load, 0, System.nanoTime());
                    return load.hasMore();
                })
                .get();
        assertThat(hasMore).isTrue();
        assertThat(load.ended.join()).isGreaterThanOrEqualTo(20 * MIB);
        assertThat(DiskFiles.loadedBytes(file, MIB, 21 * MIB)).isEqualTo(20 * MIB);
        assertThat(DiskFiles.loadedBytes(file, 0, 24 * MIB)).isEqualTo(20 * MIB);
    }

    @Test
    void aNewFilesHeadIsMadeActiveAndTheFileIsWrittenOut() throws IOException {
        long before = usedBytes();
        Range head = new Range(0, file, 0, 8 * MIB);
        // One that starts late is skipped.
        await().until(() -> {
            cache.keep(head);
            return usedBytes() - before >= 16 * MIB;
        });
        cache.write(head);
        await().atMost(Duration.ofSeconds(20)).until(() -> DiskFiles.dirtyBytes(file) == 0);
        assertThat(DiskFiles.loadedBytes(file, 0, 24 * MIB)).isEqualTo(24 * MIB);
    }

    @Test
    void aHeadThatIsNoLongerCachedIsNotReadBack() throws IOException {
        DiskFiles.evict(file);

        new DiskPages(0, new AtomicLong(), new DroppablePages())
                .keep(file, 0, 24 * MIB)
                .join();

        assertThat(DiskFiles.loadedBytes(file, 0, 24 * MIB)).isLessThanOrEqualTo(2 * MIB);
    }

    @Test
    void aRefreshReadsOnlyWhatWasLost() throws IOException {
        AtomicLong lostBytes = new AtomicLong();
        DiskPages pages = new DiskPages(0, lostBytes, new DroppablePages());
        DiskFiles.evict(file);

        DiskFiles.whilePinned(file, 0, DiskFiles.PINNED_BYTES_MAX, () -> {
            // A refresh that starts late is skipped.
            await().until(() -> {
                pages.refresh(file, 0, 6 * MIB).join();
                return lostBytes.get() > 0;
            });
        });

        assertThat(DiskFiles.loadedBytes(file, 0, 24 * MIB)).isEqualTo(6 * MIB);
        assertThat(lostBytes).hasValue(6 * MIB - DiskFiles.PINNED_BYTES_MAX);
    }

    @Test
    void whatARefreshHadToReadIsCountedAsLost() throws IOException {
        MeterRegistry metrics = new SimpleMeterRegistry();
        cache.bindTo(metrics);
        FunctionCounter lost =
                metrics.get("foreflow_agent_read_ahead_lost_bytes").functionCounter();
        DiskFiles.evict(file);
        assertThat(lost.count()).isZero();

        await().until(() -> {
            cache.refresh(new Range(0, file, MIB, 2 * MIB));
            return lost.count() >= 2 * MIB;
        });

        assertThat(DiskFiles.loadedBytes(file, MIB, 3 * MIB)).isEqualTo(2 * MIB);
        assertThat(DiskFiles.loadedBytes(file, 0, 24 * MIB)).isEqualTo(2 * MIB);
    }

    @Test
    void aDropSparesTheRestOfTheFile() throws IOException {
        DiskFiles.evict(file);
        load(0, 8 * MIB);

        cache.drop(new Range(0, file, 0, 4 * MIB));

        await().until(() -> DiskFiles.cachedBytes(file, 0, 4 * MIB) == 0);
        assertThat(DiskFiles.loadedBytes(file, 4 * MIB, 8 * MIB)).isEqualTo(4 * MIB);
    }

    /** To Linux, a length of 0 means the rest of the file. */
    @Test
    void droppingAnEmptyBlockDropsNothing() throws IOException {
        DiskFiles.evict(file);
        load(0, 8 * MIB);

        cache.drop(new Range(0, file, 5 * MIB, 0));
        cache.drop(new Range(0, file, 0, 4 * MIB));

        await().until(() -> DiskFiles.loadedBytes(file, 0, 4 * MIB) == 0);
        assertThat(DiskFiles.loadedBytes(file, 4 * MIB, 8 * MIB)).isEqualTo(4 * MIB);
    }

    @Test
    void aLoadFailsOnWhatIsMissingOrIsNoFile() throws Exception {
        assertThat(load(2, 24 * MIB - 1)).isEqualTo(Outcome.FAILED);
        Files.delete(file);
        assertThat(load(0, 1)).isEqualTo(Outcome.FAILED);
        assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor())
                .isZero();
        assertThat(load(0, 1)).isEqualTo(Outcome.FAILED);
    }

    @Test
    void noFileStaysOpen() throws IOException {
        load(0, MIB);
        cache.drop(new Range(0, file, 0, MIB));
        await().until(() -> {
            try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
                return descriptors.noneMatch(this::isOfFile);
            }
        });
    }

    @Test
    void aReadIsAsLongAsTheDeviceTakesInOneRequest(@TempDir Path device) throws IOException {
        Path queue = Files.createDirectories(device.resolve("queue"));
        Path partition = Files.createDirectories(device.resolve("sda1"));
        Files.writeString(partition.resolve("partition"), "1\n");
        Files.writeString(queue.resolve("max_segments"), "168\n");
        Files.writeString(queue.resolve("max_sectors_kb"), "32767\n");
        assertThat(Device.describedAt(partition).pieceBytes()).isEqualTo(168 * Kernel.PAGE_BYTES);
        Files.writeString(queue.resolve("max_sectors_kb"), "256\n");
        assertThat(Device.describedAt(device).pieceBytes()).isEqualTo(256 * 1024);
        assertThat(Device.describedAt(partition)).isEqualTo(Device.describedAt(device));
    }

    @Test
    void whatTheDeviceReadsForOthersIsCounted() throws IOException {
        DiskFiles.evict(file);
        load(0, MIB);
        long before = cache.deviceBytes(0);

        Files.readAllBytes(file);

        assertThat(before).isPositive();
        assertThat(cache.deviceBytes(0) - before).isGreaterThanOrEqualTo(23 * MIB);
    }

    private Outcome load(long offset, long lengthBytes) {
        return Outcome.of(cache.load(new Range(0, file, offset, lengthBytes)).join(), lengthBytes);
    }

    private static long usedBytes() throws IOException {
        return Long.parseLong(
                Files.readAllLines(Path.of("/proc/self/io")).get(0).replace("rchar: ", ""));
    }

    private boolean isOfFile(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).equals(file);
        } catch (IOException closedMeanwhile) {
            return false;
        }
    }
}
