package io.foreflow.lab.replay;

import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;

/** An executor's {@code stderr}, in Spark's default layout and Spark's words. */
final class ExecutorLogWriter implements Closeable {
    private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern("yy/MM/dd HH:mm:ss");

    private final OutputStream out;
    private boolean askedForOutputs;

    ExecutorLogWriter(Path workDirectory, ExecutorFiles files, String hostName) throws IOException {
        Path directory = workDirectory.resolve(files.application()).resolve(files.executor());
        out = new FileOutputStream(
                Files.createDirectories(directory).resolve("stderr").toFile(), true);
        if (Files.size(directory.resolve("stderr")) == 0) {
            for (String localDir : files.localDirs()) {
                info("DiskBlockManager: Created local directory at " + localDir);
            }
            info("Executor: Starting executor ID " + files.executor() + " on host " + hostName);
        }
    }

    /** One attempt at a task, named as the log names it. */
    record Task(int stage, int index, int attempt, long id) {
        static final int MAP_STAGE = 0;
        static final int REDUCE_STAGE = 1;

        @Override
        public String toString() {
            return "task " + index + "." + attempt + " in stage " + stage + ".0 (TID " + id + ")";
        }
    }

    void running(Task task) {
        info("CoarseGrainedExecutorBackend: Got assigned task " + task.id());
        info("Executor: Running " + task);
        if (task.stage() == Task.REDUCE_STAGE && !askedForOutputs) {
            askedForOutputs = true;
            info("MapOutputTrackerWorker: Don't have map outputs for shuffle " + ExecutorFiles.SHUFFLE_ID
                    + ", fetching them");
        }
    }

    void finished(Task task) {
        info("Executor: Finished " + task + ". 2048 bytes result sent to driver");
    }

    void killed(Task task, String reason) {
        info("Executor: Executor killed " + task + ", reason: " + reason);
    }

    @Override
    public void close() throws IOException {
        info("CoarseGrainedExecutorBackend: Driver commanded a shutdown");
        out.close();
    }

    private void info(String message) {
        try {
            String line = TIME.format(LocalDateTime.now(ZoneOffset.UTC)) + " INFO " + message + "\n";
            out.write(line.getBytes(StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
