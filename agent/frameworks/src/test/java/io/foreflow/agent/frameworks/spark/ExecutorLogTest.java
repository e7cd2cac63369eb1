package io.foreflow.agent.frameworks.spark;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.frameworks.files.LogTailer;
import io.foreflow.agent.frameworks.files.Quota;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ExecutorLogTest {
    private static final List<String> MESSAGES = List.of(
            "Created local directory at /d 0/blockmgr-1f-2",
            "Starting executor ID 7 on host h0",
            "Running task 6.0 in stage 3.1 (TID 86)",
            "Don't have map outputs for shuffle 12, fetching them",
            "Code generated in 8.1 ms",
            "Getting 4 (1.2 KiB) non-empty blocks including 1 (3.0 B) local and 3 (1.1 KiB) remote blocks",
            "Finished task 6.0 in stage 3.1 (TID 86). 7629 bytes result sent to driver");

    private static final List<String> PATTERNS = List.of(
            "27/01/06 10:11:36 INFO Executor: %s", "%s\r", "{\"level\":\"INFO\",\"msg\":\"%s\",\"logger\":\"é\"}");

    @Property(seed = "2", tries = 50)
    void hearsTheSameWhateverSurroundsTheMessagesAndHoweverTheyAreWritten(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        List<Object> heard = new ArrayList<>();
        ExecutorLog log = new ExecutorLog("app", Path.of("app/0/stderr"), heard::add, heard::add);
        String pattern = PATTERNS.get(random.nextInt(PATTERNS.size()));
        StringBuilder text = new StringBuilder();
        for (String message : MESSAGES) {
            random.ints(random.nextInt(10_000), 0, 300).forEach(c -> text.append((char) c));
            text.append('\n').append(pattern.formatted(message)).append('\n');
        }
        byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
        Path file = Files.createFile(Files.createTempDirectory("log").resolve("stderr"));
        try {
            LogTailer tailer = new LogTailer(new Quota(), file.getFileName().toString(), entry -> false, path -> log);
            tailer.appeared(file, false);
            for (int at = 0, end; at < bytes.length; at = end) {
                end = Math.min(bytes.length, at + 1 + random.nextInt(random.nextBoolean() ? 30 : 3000));
                Files.write(file, Arrays.copyOfRange(bytes, at, end), StandardOpenOption.APPEND);
                tailer.written(file);
            }
        } finally {
            Files.delete(file);
            Files.delete(file.getParent());
        }
        TaskLine.StageId stage = new TaskLine.StageId(3, 1);
        assertThat(heard)
                .containsExactly(
                        new Listing(
                                new ExecutorId("app", "7"),
                                List.of(Path.of("/d 0/blockmgr-1f-2")),
                                64,
                                Optional.empty()),
                        new TaskLine.Started(stage, 6, 86),
                        new TaskLine.NeedsShuffle(12, false),
                        new TaskLine.RunsSql(),
                        new TaskLine.Fetches(),
                        new TaskLine.Ended(stage, 86));
    }

    @Property(seed = "3")
    void damagedLinesGiveAtMostOneExecutorAndNoNegativeNumber(@ForAll long seed) {
        Random random = new Random(seed);
        List<Object> heard = new ArrayList<>();
        ExecutorLog log = new ExecutorLog("app", Path.of("app/0/stderr"), heard::add, heard::add);
        for (int lines = 0; lines < 20; lines++) {
            StringBuilder line = new StringBuilder(MESSAGES.get(random.nextInt(MESSAGES.size())));
            for (int left = random.nextInt(4); left > 0; left--) {
                line.insert(
                        random.nextInt(line.length()),
                        random.nextBoolean()
                                ? "9".repeat(random.nextInt(25))
                                : String.valueOf((char) random.nextInt(200)));
            }
            log.line(line.toString(), random.nextInt(9) == 0);
        }
        assertThat(heard).filteredOn(Listing.class::isInstance).hasSizeLessThan(2);
        assertThat(heard).filteredOn(TaskLine.class::isInstance).noneMatch(line -> line.toString()
                .contains("=-"));
    }
}
