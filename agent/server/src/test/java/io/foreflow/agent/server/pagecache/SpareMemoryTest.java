package io.foreflow.agent.server.pagecache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpareMemoryTest {
    private static final long MIB = 1 << 20;

    private Path root = Path.of("");

    @BeforeEach
    void makeHost(@TempDir Path directory) throws IOException {
        root = directory;
        write("proc/sys/vm/min_free_kbytes", 50 * 1024);
        write("proc/self/cgroup", "0::/");
        write("proc/vmstat", "pgsteal_kswapd 7");
        host(64 * 1024, 0, 0);
    }

    @Test
    void aTightHostGivesItsFreeAndCleanInactivePagesLessTheKernelsReserve() throws IOException {
        host(200, 500, 100);
        assertThat(shareMebibytes()).isEqualTo(200 + 500 - 100 - 150);
    }

    @Test
    void lockedBlocksTakeNothingFromTheActivePages() throws IOException {
        host(200, 500, 0, 0);
        long unlockedMebibytes = shareMebibytes();

        Path file = root.resolve("proc/meminfo");
        write("proc/meminfo", Files.readString(file).replace("2355200", "3355200") + "Mlocked:        1000000 kB");

        assertThat(shareMebibytes()).isEqualTo(unlockedMebibytes);
    }

    @Test
    void whatTheKernelKeepsFreeWhileItReclaimsIsNotSpare() throws IOException {
        SpareMemory memory = new SpareMemory(root);
        host(400, 200, 0);
        assertThat(memory.readShareBytes() / MIB).isEqualTo(450);

        for (int reading = 1; reading <= 50; reading++) {
            write("proc/vmstat", "pgsteal_kswapd " + 100 * reading);
            memory.readShareBytes();
        }
        assertThat(memory.readShareBytes() / MIB).isBetween(175L, 190L);

        // It lets the free memory fall again.
        host(100, 500, 0);
        for (int reading = 0; reading < 20; reading++) {
            memory.readShareBytes();
        }
        assertThat(memory.readShareBytes() / MIB).isEqualTo(450);
    }

    @Test
    void lostPagesAlsoLowerAShareThatTheSettingBounds() throws IOException {
        host(150, 4000, 0);

        assertThat(new SpareMemory(root).readShareBytes(50 * MIB, 400 * MIB)).isEqualTo(350 * MIB);
    }

    @Test
    void lostPagesLowerTheShareForAWhileAndByHalfAtMost() throws IOException {
        SpareMemory memory = new SpareMemory(root);
        host(150, 400, 0);
        assertThat(memory.readShareBytes(50 * MIB, Long.MAX_VALUE) / MIB).isEqualTo(350);
        assertThat(memory.readShareBytes(900 * MIB, Long.MAX_VALUE) / MIB).isEqualTo(200);

        for (int reading = 0; reading < 300; reading++) {
            memory.readShareBytes(900 * MIB, Long.MAX_VALUE);
        }
        assertThat(memory.readShareBytes(900 * MIB, Long.MAX_VALUE) / MIB).isEqualTo(399);
    }

    @ParameterizedTest
    @CsvSource({"97000, 0", "3000, 0", "3000, 3000", "0, 3000"})
    void aWarmCacheIsSpareOnWhicheverListItLies(long inactiveMebibytes, long dirtyMebibytes) throws IOException {
        host(150, 300 + 100_000 - inactiveMebibytes, inactiveMebibytes, dirtyMebibytes);

        assertThat(new SpareMemory(root).readShareBytes(0, Long.MAX_VALUE) / MIB)
                .isEqualTo((1024 + 100_000 - dirtyMebibytes) / 2);
    }

    @Test
    void aCacheThatIsAllDirtyLeavesHalfAndSaysThatWritesAreBehind() throws IOException {
        SpareMemory memory = new SpareMemory(root);
        host(150, 600, 600);
        write("proc/vmstat", "nr_dirty 10000\nnr_writeback 140000\nnr_dirty_threshold 30000");
        assertThat(memory.readShareBytes() / MIB).isEqualTo(300);
        assertThat(memory.areWritesBehind()).isTrue();
        write("proc/vmstat", "nr_dirty 10000\nnr_writeback 15000\nnr_dirty_threshold 30000");
        memory.readShareBytes();
        assertThat(memory.areWritesBehind()).isFalse();
    }

    @Test
    void theShareFallsAtOnceAndRisesSmoothly() throws IOException {
        SpareMemory memory = new SpareMemory(root);
        host(150, 900, 0);
        memory.readShareBytes(0, Long.MAX_VALUE);

        host(150, 100, 0);
        assertThat(memory.readShareBytes(0, Long.MAX_VALUE) / MIB).isEqualTo(100);
        host(150, 900, 0);
        assertThat(memory.readShareBytes(0, Long.MAX_VALUE) / MIB).isEqualTo(300);
    }

    @Test
    void aGroupsWarmCacheCountsAsSpare() throws IOException {
        write("sys/fs/cgroup/memory.max", 1000 * MIB);
        write("sys/fs/cgroup/memory.current", 1000 * MIB);
        write("sys/fs/cgroup/memory.stat", "inactive_file 0\nactive_file " + 700 * MIB + "\nfile_mapped " + 50 * MIB);

        assertThat(shareMebibytes()).isEqualTo(900 - 1000 + 700 - 50);
    }

    @Test
    void aHostUnderPressureGivesNothing() throws IOException {
        host(60, 90, 80);
        assertThat(shareMebibytes()).isZero();
    }

    @Test
    void aLargeHostKeepsHalfOfWhatIsBeyondTheFirstGibibyte() throws IOException {
        host(150 + 1024, 100_000, 0);
        assertThat(shareMebibytes()).isEqualTo(1024 + 50_000);
    }

    @Test
    void theTightestGroupAboveTheAgentCounts() throws IOException {
        write("proc/self/cgroup", "0::/system.slice/agent.service");
        write("sys/fs/cgroup/system.slice/agent.service/memory.max", "max");
        write("sys/fs/cgroup/system.slice/memory.max", 4000 * MIB);
        write("sys/fs/cgroup/system.slice/memory.high", 1000 * MIB);
        write("sys/fs/cgroup/system.slice/memory.current", 700 * MIB);
        write("sys/fs/cgroup/system.slice/memory.stat", "inactive_file " + 400 * MIB + "\nfile_dirty " + 20 * MIB);
        assertThat(shareMebibytes()).isEqualTo(900 - 700 + 400 - 20);
    }

    @Test
    void aContainerOnAnOldKernelFindsItsLimitAtTheMount() throws IOException {
        write("proc/self/cgroup", "5:cpu,cpuacct:/docker/f00\n4:memory:/docker/f00\n1:name=systemd:/docker/f00");
        write("sys/fs/cgroup/memory/memory.limit_in_bytes", 500 * MIB);
        write("sys/fs/cgroup/memory/memory.usage_in_bytes", 300 * MIB);
        write("sys/fs/cgroup/memory/memory.stat", "inactive_file 0\ntotal_inactive_file " + 100 * MIB);
        assertThat(shareMebibytes()).isEqualTo(450 - 300 + 100);
    }

    @Test
    void thisMachineCanBeRead() throws IOException {
        assertThat(new SpareMemory(Path.of("/")).readShareBytes()).isBetween(0L, 1L << 46);
    }

    private long shareMebibytes() throws IOException {
        return new SpareMemory(root).readShareBytes() / MIB;
    }

    private void host(long freeMebibytes, long inactiveMebibytes, long dirtyMebibytes) throws IOException {
        host(freeMebibytes, 300, inactiveMebibytes, dirtyMebibytes);
    }

    /** Its programs have 300 MiB of files mapped, and 2,000 of shared memory. */
    private void host(long freeMebibytes, long activeMebibytes, long inactiveMebibytes, long dirtyMebibytes)
            throws IOException {
        write("proc/meminfo", """
                MemFree:        %d kB
                Active(file):   %d kB
                Inactive(file): %d kB
                Dirty:          %d kB
                Writeback:      0 kB
                Mapped:         2355200 kB
                Shmem:          2048000 kB
                HugePages_Total:       0""".formatted(
                        freeMebibytes << 10, activeMebibytes << 10, inactiveMebibytes << 10, dirtyMebibytes << 10));
    }

    private void write(String name, Object content) throws IOException {
        Files.createDirectories(root.resolve(name).getParent());
        Files.writeString(root.resolve(name), content + "\n");
    }
}
