package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.Recent;
import io.foreflow.agent.frameworks.files.Offsets;
import io.foreflow.agent.frameworks.spark.TaskRanges.Range;
import io.foreflow.common.model.MapOutput;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Works out which partitions of which shuffles one application's tasks on this host will read. A task's log line comes
 * before its requests, but names only a stage and an index. So stages are matched to shuffles by what follows their
 * start, and indexes to partitions by {@link TaskRanges}. Pure, and owned by the loop.
 */
final class Reducers {
    /** A stage asks for its shuffles as soon as its first task is running. */
    private static final long YOUNG_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Ranges are worked out again only after a rest, so that no application takes over a tenth of the loop for it. */
    private static final long REST_NANOS_PER_PARTITION = 2000;

    private static final int SHUFFLES_PER_STAGE_MAX = 16;

    /** Hears each reducer once, as far as memory reaches. */
    interface Sink {
        /** A stage here has begun to read the shuffle, which another stage has read before. */
        void readAgain(int shuffle, long nowNanos);

        void started(int shuffle, int firstPartition, int endPartition, long nowNanos);

        void ended(int shuffle, int firstPartition, int endPartition, long nowNanos);

        /** A task goes unpredicted, because there was no room for its shuffle's {@link ShuffleProfile}. */
        void lacksProfile();
    }

    private record Reducer(int shuffle, Range range) {}

    private final Sink sink;
    private final Map<TaskLine.StageId, Stage> stages = new Recent<>(64);
    private final Profiles profiles;
    private final Map<Integer, Stage> lastReaders = new Recent<>(64);
    private final Set<Reducer> reported = Collections.newSetFromMap(new Recent<>(2048));

    /** Kept past a task's end, which may be heard of before its output is. */
    private final Map<Long, Integer> placeByTask = new Recent<>(1024);

    private final Set<Integer> unprofiled = Collections.newSetFromMap(new Recent<>(1024));
    private final Set<Integer> merged = Collections.newSetFromMap(new Recent<>(1024));
    private @Nullable Stage latestReader;
    private long inferredNanos;
    private long restNanos;

    /** Whether it runs SQL, or a task has read several partitions. If not, a task's index is its partition. */
    private boolean coalesces;

    private volatile boolean callsRead;
    private boolean runsInPods;

    Reducers(Profiles profiles, Sink sink) {
        this.profiles = profiles;
        this.sink = sink;
    }

    void logged(TaskLine line, long nowNanos) {
        if (line instanceof TaskLine.Started started) {
            if (!stages.containsKey(started.stage())) {
                endFailedTasks(started.stage(), nowNanos);
            }
            Stage stage = stages.computeIfAbsent(started.stage(), id -> new Stage(id.attempt() > 0, nowNanos));
            stage.running.put(started.task(), new Stage.Task(started.index()));
            if (!stage.retried) {
                placeByTask.put(started.task(), started.index());
            }
            predict(stage, nowNanos);
        } else if (line instanceof TaskLine.Ended ended) {
            Stage stage = stages.get(ended.stage());
            Stage.Task task = stage == null ? null : stage.running.remove(ended.task());
            if (stage != null && task != null) {
                end(stage, task, nowNanos);
            }
        } else if (line instanceof TaskLine.RunsSql) {
            coalesces = true;
        } else if (line instanceof TaskLine.FetchFailed) {
            stages.values().forEach(stage -> stage.running.values().forEach(task -> task.mayHaveFailed = true));
        } else if (line instanceof TaskLine.NeedsShuffle needs) {
            if (needs.merged()) {
                merged(needs.shuffle());
            }
            if (reading(needs.shuffle()) == null) {
                // On a slow disk, a join may come to its second shuffle long after it began.
                Stage alone = only(stage -> true);
                bind(alone != null ? alone : young(stage -> true, nowNanos), needs.shuffle(), nowNanos);
            }
        } else if (line instanceof TaskLine.Fetches
                && latestReader != null
                && only(stage -> true) != null
                && stages.values().stream().allMatch(stage -> stage.running.isEmpty() || stage.shuffles.isEmpty())) {
            // It has not asked where any outputs are, so it knew: a sort reads again what the stage before it sampled.
            Stage stage = young(candidate -> true, nowNanos);
            List.copyOf(latestReader.shuffles).forEach(shuffle -> bind(stage, shuffle, nowNanos));
        }
    }

    /**
     * A task elsewhere has asked this host for its range, or perhaps for only a piece if it is not known to be {@code whole}.
     *
     * @param pod whose executor was asked, or empty. The task may then be in another pod of this host
     */
    void served(String pod, int shuffle, Range range, boolean whole, long nowNanos) {
        callsRead = true;
        runsInPods = !pod.isEmpty();
        coalesces |= range.end() - range.first() > 1;
        ShuffleProfile profile = profiles.get(this, shuffle);
        // Other hosts may go on reading a shuffle while this host's slots have all gone to other jobs.
        if (profile != null && reading(shuffle) == null && profile.mayBeginRead(range.first())) {
            // Another host's task has been quicker than ours, if this is the first request since a stage started here.
            bind(
                    young(
                            stage -> stage.shuffles.isEmpty()
                                    && (!profile.wasAsked || profile.askedNanos - stage.startedNanos < 0),
                            nowNanos),
                    shuffle,
                    nowNanos);
        }
        if (profile != null) {
            profile.wasAsked = true;
            profile.askedNanos = nowNanos;
        }
        Stage reader = lastReaders.get(shuffle);
        if (reader != null && range.end() <= Offsets.PARTITIONS_MAX) {
            reader.askedOf(pod, range.first(), range.end());
        }
        learn(shuffle, range, whole, nowNanos);
    }

    /** One of its executors has registered with the shuffle service. */
    void registered() {
        callsRead = true;
    }

    /** The shuffle's maps have pushed their blocks, so its reducers read them from merged files. */
    void merged(int shuffle) {
        merged.add(shuffle);
    }

    boolean isMerged(int shuffle) {
        return merged.contains(shuffle);
    }

    void written(int shuffle, MapOutput output) {
        if (output.partitions() <= ShuffleProfile.PARTITIONS_MAX) {
            unprofiled.remove(shuffle);
            profiles.add(this, shuffle, output);
        } else {
            unprofiled.add(shuffle);
        }
    }

    /** One of the outputs that were {@link #written} has gone. */
    void removed(int shuffle) {
        profiles.remove(this, shuffle);
    }

    /** What was worked out from it is as large. */
    void profileDropped(int shuffle) {
        unprofiled.add(shuffle);
        stages.values().stream()
                .filter(stage -> stage.shuffles.contains(shuffle))
                .forEach(stage -> stage.ranges = Optional.empty());
    }

    /** Whether adaptive execution may be coalescing and splitting its partitions. */
    boolean isAdaptive() {
        return coalesces;
    }

    /** Whether the agent hears of its calls to the shuffle service. Safe from any thread. */
    boolean usesAgent() {
        return callsRead;
    }

    boolean runsInPods() {
        return runsInPods;
    }

    /** A task's place in its stage, or {@link MapOutput#NO_PLACE}. An output bears its task's id. */
    int placeOf(long task) {
        return placeByTask.getOrDefault(task, MapOutput.NO_PLACE);
    }

    private void bind(@Nullable Stage stage, int shuffle, long nowNanos) {
        if (stage == null || stage.shuffles.size() == SHUFFLES_PER_STAGE_MAX || !stage.shuffles.add(shuffle)) {
            return;
        }
        latestReader = stage;
        stages.values().stream().filter(old -> old.running.isEmpty()).forEach(old -> old.ranges = Optional.empty());
        if (lastReaders.put(shuffle, stage) != null && !stage.retried) {
            reported.removeIf(reducer -> reducer.shuffle == shuffle);
            sink.readAgain(shuffle, nowNanos);
        }
        for (Stage.Task task : stage.running.values()) {
            if (task.range != null) {
                report(shuffle, task.range, nowNanos);
            }
        }
        predict(stage, nowNanos);
    }

    private void learn(int shuffle, Range range, boolean whole, long nowNanos) {
        ShuffleProfile profile = profiles.get(this, shuffle);
        Stage stage = lastReaders.get(shuffle);
        if (profile != null && profile.asked(range.first(), range.end(), whole) && stage != null) {
            predict(stage, nowNanos);
        }
    }

    private void predict(Stage stage, long nowNanos) {
        List<Stage.Task> open = stage.running.values().stream()
                .filter(task -> task.range == null)
                .toList();
        if (!stage.isPredictable() || open.isEmpty()) {
            return;
        }
        if (coalesces && unprofiled.containsAll(stage.shuffles)) {
            sink.lacksProfile();
        }
        IntFunction<Optional<Range>> ranges = rangesOf(stage, true, nowNanos);
        for (Stage.Task task : open) {
            ranges.apply(stage.placeOf(task)).ifPresent(range -> {
                task.range = range;
                stage.shuffles.forEach(shuffle -> report(shuffle, range, nowNanos));
            });
        }
    }

    /** Spark logs no end for a task whose fetch failed, so the start of a later stage must stand for it. */
    private void endFailedTasks(TaskLine.StageId next, long nowNanos) {
        stages.forEach((id, stage) -> stage.running.values().removeIf(task -> {
            boolean isOver = task.mayHaveFailed || (id.number() == next.number() && id.attempt() < next.attempt());
            if (isOver) {
                end(stage, task, nowNanos);
            }
            return isOver;
        }));
    }

    private void end(Stage stage, Stage.Task task, long nowNanos) {
        Range range = task.range;
        if (range != null) {
            for (int shuffle : stage.shuffles) {
                // Another attempt at the same partitions is a new reducer.
                reported.remove(new Reducer(shuffle, range));
                sink.ended(shuffle, range.first(), range.end(), nowNanos);
            }
        }
        stage.ended(task, rangesOf(stage, false, nowNanos));
    }

    /** If it must be {@code sure}, it gives nothing beyond a partition that may have been split. */
    private IntFunction<Optional<Range>> rangesOf(Stage stage, boolean sure, long nowNanos) {
        if (!coalesces) {
            return place -> place < 0 ? Optional.empty() : Optional.of(new Range(place, place + 1));
        }
        if (nowNanos - inferredNanos >= restNanos || restNanos == 0) {
            stage.ranges = TaskRanges.infer(stage.shuffles.stream()
                    .map(shuffle -> profiles.get(this, shuffle))
                    .filter(Objects::nonNull)
                    .toList());
            inferredNanos = nowNanos;
            restNanos = REST_NANOS_PER_PARTITION
                    * stage.ranges.map(TaskRanges::partitions).orElse(0);
        }
        Optional<TaskRanges> inferred = stage.ranges;
        // Only a join splits partitions. Until one of its tasks has ended, a stage may yet ask for a second shuffle.
        boolean maySplit = sure && (stage.shuffles.size() > 1 || !stage.anyEnded());
        return place -> inferred.flatMap(ranges -> ranges.at(place)
                .filter(range -> !maySplit
                        || !ranges.hasHotPartition(Math.min(stage.checkedPartition(), range.first()), range.end())));
    }

    private void report(int shuffle, Range range, long nowNanos) {
        if (reported.add(new Reducer(shuffle, range))) {
            sink.started(shuffle, range.first(), range.end(), nowNanos);
        }
    }

    private @Nullable Stage reading(int shuffle) {
        Stage stage = lastReaders.get(shuffle);
        return stage == null || stage.running.isEmpty() ? null : stage;
    }

    private @Nullable Stage young(Predicate<Stage> fits, long nowNanos) {
        return only(stage -> !stage.anyEnded() && nowNanos - stage.startedNanos < YOUNG_NANOS && fits.test(stage));
    }

    /** The one running stage that fits, or null if there are none or several. */
    private @Nullable Stage only(Predicate<Stage> fits) {
        List<Stage> fitting = stages.values().stream()
                .filter(stage -> !stage.running.isEmpty() && fits.test(stage))
                .toList();
        return fitting.size() == 1 ? fitting.get(0) : null;
    }
}
