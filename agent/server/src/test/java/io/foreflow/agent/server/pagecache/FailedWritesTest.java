package io.foreflow.agent.server.pagecache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.foreflow.agent.frameworks.files.RegularFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A real file system on a device that takes only its first few MB. A plain server goes on sending the rest from the cache. */
class FailedWritesTest {
    private static final int FILE_BYTES = 16 << 20;

    private static final AtomicInteger MOUNTS = new AtomicInteger();

    @TempDir
    Path directory;

    private Path sound;
    private Path unwritten;

    @BeforeEach
    void mount() throws Exception {
        assumeTrue(
                shell("mkdir store disk && mount -t tmpfs -o size=8M none store && truncate -s 256M store/image"
                                + " && mkfs.ext4 -q -b 4096 -N 256 -O ^has_journal store/image"
                                + " && mount -o loop store/image disk")
                        == 0,
                "mounting a file system takes root and a loop device");
        sound = Files.write(directory.resolve("disk/sound"), new byte[1 << 20]);
        assertThat(shell("sync disk/sound")).isZero();
        // Tests may get the same device in turn, and each needs an inode that has not failed.
        for (int earlier = MOUNTS.getAndIncrement(); earlier > 0; earlier--) {
            Files.createFile(directory.resolve("disk/" + earlier));
        }
        unwritten = Files.write(directory.resolve("disk/unwritten"), new byte[FILE_BYTES]);
    }

    @AfterEach
    void unmount() throws Exception {
        shell("umount --lazy disk; umount --lazy store");
    }

    @Test
    void noDropTakesAFileThatTheKernelFailedToWrite() throws Exception {
        shell("sync --file-system disk");

        assertThat(bytesAfterDrops(unwritten)).isEqualTo(FILE_BYTES);
        await().pollInSameThread().until(() -> bytesAfterDrops(sound) == 0);
    }

    @Test
    void norOneThatTheAgentFailedToWrite() throws IOException {
        try (RegularFile file = RegularFile.open(unwritten)) {
            assertThat(Kernel.write(file)).isNegative();
        }

        assertThat(bytesAfterDrops(unwritten)).isEqualTo(FILE_BYTES);
    }

    /** It is so long that its first writes fail before its last have been started. */
    @Test
    @Tag("long")
    void norOneThatTheDropItselfFailsToWrite() throws IOException {
        Files.write(unwritten, new byte[FILE_BYTES * 3], StandardOpenOption.APPEND);

        assertThat(bytesAfterDrops(unwritten)).isEqualTo(Files.size(unwritten));
    }

    /** An earlier agent is such a process. */
    @Test
    @ExpectedToFail(value = "Linux tells a later descriptor nothing", withExceptions = AssertionError.class)
    void norOneWhoseFailureAnotherProcessHasHeardOf() throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(unwritten.toFile(), "r")) {
            assertThatIOException().isThrownBy(file.getFD()::sync);
        }

        assertThat(bytesAfterDrops(unwritten)).isEqualTo(FILE_BYTES);
    }

    private static long bytesAfterDrops(Path path) throws IOException {
        for (int round = 0; round < 5; round++) {
            try (RegularFile file = RegularFile.open(path)) {
                Kernel.dontNeed(file, 0, file.sizeBytes());
            }
        }
        return DiskFiles.loadedBytes(path, 0, Files.size(path));
    }

    private int shell(String command) throws IOException, InterruptedException {
        return new ProcessBuilder("sh", "-c", command)
                .directory(directory.toFile())
                .start()
                .waitFor();
    }
}
