package io.foreflow.agent.frameworks.tez;

import io.foreflow.agent.frameworks.files.LogTailer;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.plan.Observer;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Learns from one task's log which partitions it reads from this host's files. Tez logs such a block as fetched when the task
 * starts, and reads it only in the final merge, so the agent has until then. The line gives the block's size, and not its
 * partition. That is the task's own number, unless Tez has given each task a range of them.
 */
final class TaskLog implements LogTailer.Reader {
    static final String PREFIX = "syslog_attempt_";

    private static final Pattern TASK = Pattern.compile("_(\\d{1,9})_\\d+$");
    private static final Pattern LOCAL_BLOCK =
            Pattern.compile(", (attempt_\\w+)(?:, -?\\d+){0,2}\\} to DISK_DIRECT, csize=(\\d{1,18}),");

    /** Bounds the loop's work for a line, and a task's memory. Hive makes 1,009 at most, by default. */
    private static final int PARTITIONS_MAX = 4096;

    private static final int READING_BYTES = 64;

    private record Reading(Shuffle shuffle, int partition) {}

    private final String application;
    private final int task;
    private final Executor loop;
    private final BiFunction<String, String, Optional<MapOutput>> outputs;
    private final Observer observer;
    /** The event loop owns it. */
    private Set<Reading> readings = new HashSet<>();

    /** Those readings, and the lines that are on their way to the loop. */
    private final AtomicInteger kept = new AtomicInteger();

    private boolean hasEnded;

    /** @param outputs finds one by its application and its name, on the loop */
    TaskLog(Path log, Executor loop, BiFunction<String, String, Optional<MapOutput>> outputs, Observer observer) {
        Matcher name = TASK.matcher(log.toString());
        this.application = LogTailer.applicationOf(log);
        this.task = name.find() ? Integer.parseInt(name.group(1)) : 0;
        this.loop = loop;
        this.outputs = outputs;
        this.observer = observer;
    }

    @Override
    public void line(String text, boolean old) {
        if (!hasEnded && text.contains(" to DISK_DIRECT, ")) {
            Matcher block = LOCAL_BLOCK.matcher(text);
            if (block.find()) {
                kept.incrementAndGet();
                loop.execute(() -> {
                    int before = readings.size();
                    outputs.apply(application, block.group(1))
                            .ifPresent(output -> reads(output, Long.parseLong(block.group(2))));
                    kept.addAndGet(readings.size() - before - 1);
                });
            }
        } else if (text.contains("TaskRunnerResult for attempt_")) {
            hasEnded = true;
            loop.execute(this::ended);
        }
    }

    @Override
    public int keptBytes() {
        return hasEnded ? 0 : kept.get() * READING_BYTES;
    }

    /** If several partitions have that size, the line of another output will tell. */
    private void reads(MapOutput output, long sizeBytes) {
        IntPredicate fits = partition -> output.sizeBytes(partition, partition + 1) == sizeBytes;
        int[] fitting = task < output.partitions() && fits.test(task)
                ? new int[] {task}
                : IntStream.range(0, Math.min(output.partitions(), PARTITIONS_MAX))
                        .filter(fits)
                        .toArray();
        if (fitting.length == 1
                && readings.size() < PARTITIONS_MAX
                && readings.add(new Reading(output.shuffle(), fitting[0]))) {
            observer.reducerSeen(output.shuffle(), fitting[0], fitting[0] + 1, System.nanoTime());
        }
    }

    private void ended() {
        readings.forEach(
                read -> observer.reducerEnded(read.shuffle, read.partition, read.partition + 1, System.nanoTime()));
        readings = new HashSet<>();
    }
}
