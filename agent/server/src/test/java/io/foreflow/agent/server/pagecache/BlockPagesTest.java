package io.foreflow.agent.server.pagecache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.agent.frameworks.files.RegularFile;
import io.foreflow.agent.scheduler.Load.Outcome;
import io.foreflow.agent.server.pagecache.BlockDisk.BlockFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Against this machine's own kernel. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BlockPagesTest {
    private static final int MIB = 1 << 20;
    private static final int PACKET_BYTES = 64 << 10;
    private static final Duration PATIENCE = Duration.ofSeconds(100);

    private final AtomicInteger begun = new AtomicInteger();
    private final DroppablePages droppable = new DroppablePages();
    private final Path data;
    private final Path checksums;
    private final long device;
    private final BlockFiles files;
    private final BlockPages pages;

    BlockPagesTest(@TempDir Path directory) throws IOException {
        data = Files.write(directory.toRealPath().resolve("blk_1"), new byte[16 * MIB]);
        checksums = Files.write(data.resolveSibling("blk_1.meta"), new byte[MIB]);
        device = (Long) Files.getAttribute(data, "unix:dev");
        files = new BlockFiles(data.toString(), checksums.toString(), (Integer) Files.getAttribute(data, "unix:uid"));
        pages = new BlockPages(device, new Drive(Device.under(data)), droppable);
    }

    @Test
    void aLoadBringsInItsRangeAndItsChecksumsAndADropLeavesOnlyItsEdges() throws IOException {
        DiskFiles.evict(data);
        DiskFiles.evict(checksums);

        assertThat(load(pages, files)).isEqualTo(Outcome.FROM_DISK);

        assertThat(begun).hasValue(1);
        assertThat(DiskFiles.loadedBytes(data, 4 * MIB, 8 * MIB)).isEqualTo(4 * MIB);
        assertThat(DiskFiles.loadedBytes(data, 0, 16 * MIB)).isEqualTo(4 * MIB);
        assertThat(DiskFiles.loadedBytes(checksums, MIB / 4, MIB / 2)).isEqualTo(MIB / 4);
        assertThat(DiskFiles.loadedBytes(checksums, 0, MIB)).isEqualTo(MIB / 2 + Kernel.PAGE_BYTES);

        await().atMost(PATIENCE).until(() -> {
            pages.drop(files, 4 * MIB, 8 * MIB);
            return DiskFiles.cachedBytes(data, 4 * MIB + Kernel.PAGE_BYTES, 8 * MIB - Kernel.PAGE_BYTES) == 0;
        });
    }

    @Test
    void aCachedFooterWhoseChecksumsAreNotCachedCountsAsReadFromTheDisk() throws IOException {
        DiskFiles.evict(checksums);

        long deviceBytes = pages.load(files, 16 * MIB - PACKET_BYTES, 16 * MIB, true, () -> {})
                .join();

        assertThat(Outcome.of(deviceBytes, PACKET_BYTES)).isEqualTo(Outcome.FROM_DISK);
    }

    @ParameterizedTest
    @ValueSource(ints = {MIB / 2, 12 * MIB})
    void thePagesThatAnEarlierReadLeftBehindDoNotCutALoadIntoShortReads(int sizeBytes) throws IOException {
        leavePagesBehind(sizeBytes);
        long lookedAtBytes = 0;
        try (RegularFile file = RegularFile.open(data)) {
            if (Kernel.cachedPages(file, 1, 0, 1) == null) {
                lookedAtBytes = Kernel.PAGE_BYTES;
                pages.load(files, 0, sizeBytes, false, () -> {}).join();
                leavePagesBehind(sizeBytes);
            }
        }

        long deviceBytes = pages.load(files, 0, sizeBytes, false, () -> {}).join();

        long leftInFirstPiece =
                sizeBytes <= MIB ? lookedAtBytes : Device.under(data).pieceBytes() / 8;
        assertThat(deviceBytes).isGreaterThanOrEqualTo(sizeBytes - leftInFirstPiece);
    }

    /** A look first would take a second operation, and would have dropped the pages. */
    @Test
    void whereLinuxDoesNotTellAShortRangeIsLookedAtOnlyOnceOneWasCut() throws IOException {
        BlockPages untold = new BlockPages(device, new Drive(Device.under(data)), droppable, false);

        leavePagesBehind(MIB);
        assertThat(untold.load(files, 0, MIB, false, () -> {}).join()).isLessThan(MIB - 2 * Kernel.PAGE_BYTES);

        leavePagesBehind(MIB);
        assertThat(untold.load(files, 0, MIB, false, () -> {}).join()).isGreaterThanOrEqualTo(MIB - Kernel.PAGE_BYTES);
        assertLeavesACachedRangeAlone(untold);
    }

    private void leavePagesBehind(int sizeBytes) throws IOException {
        DiskFiles.evict(data);
        try (RegularFile file = RegularFile.open(data)) {
            droppable.startReading(file, 0, 16 * MIB, Device.under(data).pieceBytes());
        }
        DiskFiles.read(data, 0, 16 * MIB);
        DiskFiles.evict(data);
        for (long at = 0; at < sizeBytes; at += PACKET_BYTES) {
            DiskFiles.read(data, at, at + 1);
        }
    }

    @Test
    void aShortRangeThatIsCachedIsNotReadAgain() throws IOException {
        assertLeavesACachedRangeAlone(pages);
    }

    private void assertLeavesACachedRangeAlone(BlockPages pages) throws IOException {
        DiskFiles.evict(data);

        // A machine that is short of memory may take the pages at any time.
        await().atMost(PATIENCE).until(() -> {
            DiskFiles.read(data, 0, MIB);
            return pages.load(files, 1000, MIB / 2, true, () -> {}).join() == 0;
        });
    }

    @Test
    void aCachedLoadWaitsForNoThreadThatTheDiskHolds() {
        CompletableFuture<Void> disk = new CompletableFuture<>();
        Thread caller = Thread.currentThread();
        try {
            for (int stuck = 0; stuck < 64; stuck++) {
                pages.load(files, 0, 2 * MIB, true, () -> {
                    if (!Thread.currentThread().equals(caller)) {
                        disk.join();
                    }
                });
            }

            assertThat(pages.load(files, 0, 2 * MIB, true, () -> {})).succeedsWithin(Duration.ofSeconds(20));
        } finally {
            disk.complete(null);
        }
    }

    @Test
    void aFlushedBlockLosesThePagesThatTheAgentSawWrittenAndKeepsTheOthers() throws IOException {
        DiskFiles.evict(checksums);
        try (RandomAccessFile block = new RandomAccessFile(data.toFile(), "r")) {
            block.getFD().sync();
        }

        // The kernel may begin to write what is appended before the agent looks.
        await().atMost(Duration.ofSeconds(30))
                .pollInterval(Duration.ofMillis(500))
                .until(() -> {
                    if (DiskFiles.loadedBytes(data, 0, Files.size(data)) < Files.size(data)) {
                        return true;
                    } else if (DiskFiles.dirtyBytes(data) == 0) {
                        Files.write(data, new byte[8 * MIB], StandardOpenOption.APPEND);
                    }
                    pages.flush(files);
                    return false;
                });

        assertThat(DiskFiles.loadedBytes(data, 0, 16 * MIB)).isEqualTo(16 * MIB);
    }

    @Test
    void onlyTheHooksOwnFilesOnThisDiskAreTouched() throws IOException {
        DiskFiles.evict(data);
        Path link = Files.createSymbolicLink(data.resolveSibling("link"), data);

        assertThat(load(pages, new BlockFiles(files.data(), files.checksums(), files.uid() + 1)))
                .isEqualTo(Outcome.FAILED);
        assertThat(load(pages, new BlockFiles(link.toString(), files.checksums(), files.uid())))
                .isEqualTo(Outcome.FAILED);
        assertThat(load(pages, new BlockFiles("\0", files.checksums(), files.uid())))
                .isEqualTo(Outcome.FAILED);
        assertThat(load(new BlockPages(device + 1, new Drive(Device.UNKNOWN), droppable), files))
                .isEqualTo(Outcome.FAILED);

        assertThat(begun).hasValue(0);
        assertThat(DiskFiles.loadedBytes(data, 0, 16 * MIB)).isZero();
    }

    private Outcome load(BlockPages disk, BlockFiles block) {
        return Outcome.of(
                disk.load(block, 4 * MIB, 8 * MIB, false, begun::incrementAndGet)
                        .join(),
                4 * MIB);
    }
}
