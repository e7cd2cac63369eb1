package io.foreflow.agent.frameworks.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.foreflow.agent.frameworks.OddFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RegularFileTest {
    @TempDir
    Path root;

    @Test
    void neverWaitsOnAFifoThatTakesTheFilesPlaceBetweenTheCheckAndTheOpening() throws Exception {
        OddFiles.FIFO.putAt(root.resolve("0"));
        opensOnlyTheFileWhileItIsSwapped();
    }

    @Test
    void neverFollowsALinkThatTakesTheFilesPlace() throws Exception {
        Files.createSymbolicLink(root.resolve("0"), Files.writeString(root.resolve("secret"), "another's text"));
        opensOnlyTheFileWhileItIsSwapped();
    }

    @Test
    void followsLinksOnlyAsFarAsADirectoryThatTheOperatorNamed() throws IOException {
        Path real = Files.createDirectories(root.resolve("real/job"));
        Files.writeString(real.resolve("file"), "text");
        Files.createSymbolicLink(real.resolveSibling("link"), real);
        Path disk = Files.createSymbolicLink(root.resolve("disk"), root.resolve("real"));
        assertThatIOException().isThrownBy(() -> RegularFile.open(disk.resolve("job/file")));

        InlineLookups.over(disk).close();
        try (RegularFile file = RegularFile.open(disk.resolve("job/file"))) {
            assertThat(file.sizeBytes()).isEqualTo(4);
        }
        assertThatIOException().isThrownBy(() -> RegularFile.open(disk.resolve("link/file")));
        assertThatIOException().isThrownBy(() -> RegularFile.open(root.resolve("real/link/file")));
    }

    @Test
    void refusesDirectoriesAndDevicesAndKeepsNoDescriptorOfThem() throws IOException {
        Path directory = Files.createDirectories(root.resolve("a/b"));
        for (Path path : List.of(directory, directory.resolve("missing"), Path.of("/dev/null"), Path.of("/"))) {
            assertThatIOException().isThrownBy(() -> RegularFile.open(path));
        }
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
            assertThat(descriptors.flatMap(link -> Deployment.real(link).stream()))
                    .noneMatch(open -> open.startsWith(root));
        }
    }

    /** The file "1" and the odd thing "0" take one place in turn. */
    private void opensOnlyTheFileWhileItIsSwapped() throws IOException {
        Files.writeString(root.resolve("1"), "text");
        Path path = root.resolve("file");
        AtomicBoolean done = new AtomicBoolean();
        CompletableFuture<Void> swapping = CompletableFuture.runAsync(() -> {
            try {
                for (int turn = 0; !done.get(); turn++) {
                    Path link = Files.createLink(root.resolve("next"), root.resolve("" + turn % 2));
                    Files.move(link, path, StandardCopyOption.ATOMIC_MOVE);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        int opened = 0;
        int refused = 0;
        try {
            while (opened < 2000 || refused < 2000) {
                try (RegularFile file = RegularFile.open(path)) {
                    assertThat(file.read(new byte[9], 9, 1)).isEqualTo(3);
                    opened++;
                } catch (IOException e) {
                    refused++;
                }
            }
        } finally {
            done.set(true);
            swapping.join();
        }
    }
}
