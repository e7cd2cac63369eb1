package io.foreflow.agent.frameworks.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogTailerTest {
    @TempDir
    Path root;

    private final List<String> lines = new CopyOnWriteArrayList<>();

    @Test
    void watchesOnlyTheLogsThatAreBeingWritten() throws IOException {
        for (int application = 0; application < 20; application++) {
            log("old" + application + "/0", "long ago");
        }
        log("live/0", "long ago");
        age();
        log("live/1", "running");
        try (Inotify inotify = new Inotify();
                TreeWatcher watcher = new TreeWatcher(
                        inotify, new Shares(100, application -> {}), new Shares(100, application -> {}))) {
            watcher.watch(
                    root,
                    TreeWatcher.Writes.ALL,
                    new LogTailer(new Quota(), "stderr", entry -> false, log -> (text, old) -> lines.add(text)));
            watcher.reviewEvery(Duration.ofMillis(20));
            await().until(() -> !lines.isEmpty() && watcher.watches() == 3);
            assertThat(lines).containsExactly("running");

            age();
            await().until(() -> watcher.watches() == 1);

            log("old7/0", "woken");
            await().until(() -> lines.contains("woken") && watcher.watches() == 3);
        }
    }

    private void log(String container, String line) throws IOException {
        Path file = Files.createDirectories(root.resolve(container)).resolve("stderr");
        Files.write(file, List.of(line), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    private void age() throws IOException {
        try (Stream<Path> tree = Files.walk(root)) {
            for (Path path : tree.toList()) {
                Files.setLastModifiedTime(path, FileTime.fromMillis(0));
            }
        }
    }
}
