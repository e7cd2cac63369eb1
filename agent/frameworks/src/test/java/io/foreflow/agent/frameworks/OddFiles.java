package io.foreflow.agent.frameworks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.stream.Stream;

/** What a job can leave where the agent expects an ordinary file. */
public enum OddFiles {
    FIFO,
    HOLES,
    LINK_TO_A_DEVICE;

    /** Replaces whatever is there, in one step. */
    public void putAt(Path path) throws IOException, InterruptedException {
        Path made = Files.createDirectories(path.getParent()).resolve("odd");
        switch (this) {
            case FIFO ->
                assertThat(new ProcessBuilder("mkfifo", made.toString()).start().waitFor())
                        .isZero();
            case HOLES -> {
                try (RandomAccessFile file = new RandomAccessFile(made.toFile(), "rw")) {
                    // A whole number of either framework's records.
                    file.setLength((3L << 38) + 8);
                }
            }
            case LINK_TO_A_DEVICE -> Files.createSymbolicLink(made, Path.of("/dev/zero"));
        }
        Files.move(made, path, StandardCopyOption.ATOMIC_MOVE);
    }

    public static void deleteTree(Path root) throws IOException {
        try (Stream<Path> tree = Files.walk(root)) {
            for (Path path : tree.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }
}
