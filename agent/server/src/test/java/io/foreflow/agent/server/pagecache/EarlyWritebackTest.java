package io.foreflow.agent.server.pagecache;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.frameworks.files.TaskFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files are real, and the test keeps the kernel's account of what is dirty. */
class EarlyWritebackTest {
    private static final int KIB = 1 << 10;
    private static final int MIB = 1 << 20;

    @TempDir
    Path directory;

    private final TaskFiles files = new TaskFiles(1);
    private final Map<Path, Long> dirtyBytes = new HashMap<>();
    private final List<String> written = new ArrayList<>();
    private boolean isQueueFull;
    private long nowNanos;
    private long thresholdBytes = 8 * MIB;
    private final EarlyWriteback writeback =
            new EarlyWriteback(files, 1, () -> new DirtyMemory(dirtyBytes(), thresholdBytes), this::write);

    @Test
    void writesNothingWhileThereIsRoom() throws IOException {
        thresholdBytes = 1000 * MIB;
        appendToScratch(0, 40, 64 * KIB);
        files.outputFinished(append("output", 6 * MIB));
        assertThat(runLater()).isGreaterThan(50_000_000);
        assertThat(written).isEmpty();
    }

    @Test
    void leavesHostsWithFewScratchFilesToTheKernel() throws IOException {
        appendToScratch(0, 4, 2 * MIB);
        files.outputFinished(append("output", 6 * MIB));
        runLater();
        assertThat(written).isEmpty();
    }

    @Test
    void sparesScratchFilesWhereWritingTheOutputsIsEnough() throws IOException {
        appendToScratch(0, 40, 64 * KIB);
        files.outputFinished(append("finished", 2 * MIB));
        files.outputBegun(append("growing", 5 * MIB));
        runLater();
        runLater();
        assertThat(written).containsExactly("finished", "growing");
    }

    @Test
    void writesTheLargestScratchFilesAndNoMoreThanItMust() throws IOException {
        appendToScratch(0, 100, 64 * KIB);
        appendToScratch(7, 8, 1000 * KIB);
        appendToScratch(9, 10, 600 * KIB);
        runLater();
        assertThat(written).startsWith("scratch7").hasSizeLessThan(4);
        assertThat(dirtyBytes()).isBetween(thresholdBytes * 2 / 3, thresholdBytes);
    }

    @Test
    void aMapThatOutgrowsTheThresholdHasMostOfItsFilesSpared() throws IOException {
        for (int round = 0; round < 36; round++) {
            appendToScratch(0, 64, 4 * KIB);
            assertThat(dirtyBytes()).isLessThan(thresholdBytes);
            runLater();
        }
        assertThat(written.stream().distinct().count()).isBetween(1L, 31L);
    }

    @Test
    void aMapThatLingersMakesRoomForANewOne() throws IOException {
        appendToScratch(0, 40, 64 * KIB);
        nowNanos += 2_000_000_000L;
        appendToScratch(100, 140, 128 * KIB);
        runLater();
        assertThat(written).isNotEmpty().allMatch(name -> name.matches("scratch\\d\\d?"));
    }

    @Test
    void standsAsideWhereTheDisksQueueIsFull() throws IOException {
        isQueueFull = true;
        appendToScratch(0, 200, 64 * KIB);
        assertThat(runLater()).isEqualTo(EarlyWriteback.STAND_ASIDE_NANOS);
        assertThat(written).hasSizeLessThan(16);

        isQueueFull = false;
        assertThat(runLater()).isLessThan(EarlyWriteback.STAND_ASIDE_NANOS);
        assertThat(dirtyBytes()).isLessThan(thresholdBytes);
    }

    @Test
    void forgetsAFileWhoseDeletionWasNotHeard() throws IOException {
        appendToScratch(0, 128, 64 * KIB);
        Files.delete(directory.resolve("scratch5"));
        runLater();
        assertThat(files.scratch()).hasSize(127);
    }

    @Test
    void readsThisKernelsFigures() throws IOException {
        DirtyMemory dirty = DirtyMemory.read(Path.of("/proc/vmstat"));
        assertThat(dirty.thresholdBytes()).isPositive();
        assertThat(dirty.dirtyBytes()).isNotNegative();
    }

    private long runLater() throws IOException {
        nowNanos += 100_000_000;
        return writeback.run(nowNanos);
    }

    private void appendToScratch(int first, int end, int bytes) throws IOException {
        for (int partition = first; partition < end; partition++) {
            files.scratchBegun(append("scratch" + partition, bytes), nowNanos);
        }
    }

    private Path append(String name, int bytes) throws IOException {
        Path path = Files.write(directory.resolve(name), new byte[bytes], CREATE, APPEND);
        dirtyBytes.merge(path, (long) bytes, Long::sum);
        return path;
    }

    private boolean write(Path path, long end) {
        written.add(path.getFileName().toString());
        dirtyBytes.put(path, Math.max(0, files.sizeBytes(path) - end));
        return !isQueueFull;
    }

    private long dirtyBytes() {
        return dirtyBytes.values().stream().mapToLong(Long::longValue).sum();
    }
}
