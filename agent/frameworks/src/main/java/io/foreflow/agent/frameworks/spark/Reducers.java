package io.foreflow.agent.frameworks.spark;

import io.foreflow.agent.frameworks.Recent;
import io.foreflow.common.model.MapOutput;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Works out which partitions one application's tasks on this host will read. A request says so for certain. A log line
 * comes earlier, but names no shuffle, and its task index is the partition only in a stage's first attempt without
 * adaptive execution. So a stage's lines are believed only while requests bear them out. Pure, and owned by the loop.
 */
final class Reducers implements Maps {
    /** A stage asks for its shuffles as soon as its first task is running. */
    private static final long YOUNG_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Some requests disagree even with a true log, by overtaking their line. */
    private static final int AGREEMENTS_PER_DISAGREEMENT = 2;

    /** Hears each reducer once, as far as memory reaches. */
    interface Sink {
        void reducer(int shuffle, int firstPartition, int endPartition, long nowNanos);
    }

    private record Range(int shuffle, int first, int end) {}

    private enum Evidence {
        LOG,
        REQUEST
    }

    private static final class Stage {
        final boolean retried;
        final long startedNanos;
        final Set<Integer> shuffles = new HashSet<>();
        final Map<Long, Integer> indexByTask = new Recent<>(1024);
        boolean anyEnded;
        int agreements;
        int disagreements;

        Stage(boolean retried, long startedNanos) {
            this.retried = retried;
            this.startedNanos = startedNanos;
        }
    }

    private final Sink sink;
    private final Map<TaskLine.StageId, Stage> stages = new Recent<>(64);
    private final Map<Range, Evidence> seen = new Recent<>(2048);

    /** Kept past a task's end, which may be heard of before its output is. */
    private final Map<Long, Integer> placeByTask = new Recent<>(1024);

    /** Whether it runs SQL, or a task has read several partitions. If so, each stage has to earn trust first. */
    private boolean coalesces;

    Reducers(Sink sink) {
        this.sink = sink;
    }

    void logged(TaskLine line, long nowNanos) {
        if (line instanceof TaskLine.Started started) {
            Stage stage = stages.computeIfAbsent(started.stage(), id -> new Stage(id.attempt() > 0, nowNanos));
            stage.indexByTask.put(started.task(), started.index());
            if (!stage.retried) {
                placeByTask.put(started.task(), started.index());
            }
            predict(stage, nowNanos);
        } else if (line instanceof TaskLine.Ended ended) {
            Stage stage = stages.get(ended.stage());
            Integer index = stage == null ? null : stage.indexByTask.remove(ended.task());
            if (stage != null && index != null) {
                stage.anyEnded = true;
                // Another attempt at the same partition is a new reducer.
                stage.shuffles.forEach(shuffle -> seen.remove(new Range(shuffle, index, index + 1)));
            }
        } else if (line instanceof TaskLine.RunsSql) {
            coalesces = true;
        } else if (line instanceof TaskLine.NeedsShuffle needs && reading(needs.shuffle()) == null) {
            Stage stage = only(candidate -> !candidate.anyEnded && nowNanos - candidate.startedNanos < YOUNG_NANOS);
            if (stage != null) {
                stage.shuffles.add(needs.shuffle());
                predict(stage, nowNanos);
            }
        }
    }

    /** A request named these partitions, and {@code several} says that its task reads more than one. */
    void requested(int shuffle, int firstPartition, int endPartition, boolean several, long nowNanos) {
        Evidence before = seen.put(new Range(shuffle, firstPartition, endPartition), Evidence.REQUEST);
        if (before == Evidence.REQUEST) {
            return;
        } else if (before == null) {
            sink.reducer(shuffle, firstPartition, endPartition, nowNanos);
        }
        coalesces |= several;
        Stage stage = reading(shuffle);
        if (stage == null && !several) {
            stage = only(candidate -> candidate.indexByTask.containsValue(firstPartition));
        }
        if (stage == null) {
            return;
        }
        stage.shuffles.add(shuffle);
        if (!several && stage.indexByTask.containsValue(firstPartition)) {
            stage.agreements++;
            predict(stage, nowNanos);
        } else if (coalesces) {
            // One split or coalesced partition shifts every later index, however many agreed before it.
            stage.agreements = 0;
        } else {
            stage.disagreements++;
        }
    }

    /** A task elsewhere has read several partitions. Where local requests are not overheard, this is the only warning. */
    void coalescingSeen() {
        coalesces = true;
    }

    @Override
    public boolean isAdaptive() {
        return coalesces;
    }

    @Override
    public int placeOf(long task) {
        return placeByTask.getOrDefault(task, MapOutput.NO_PLACE);
    }

    private void predict(Stage stage, long nowNanos) {
        int needed = AGREEMENTS_PER_DISAGREEMENT * (stage.disagreements + (coalesces ? 1 : 0));
        // A join's skewed partition may have been split on other hosts, and nothing here says so until it is too late.
        boolean adaptiveJoin = coalesces && stage.shuffles.size() > 1;
        if (stage.retried || adaptiveJoin || stage.agreements < needed) {
            return;
        }
        for (int shuffle : stage.shuffles) {
            for (int index : stage.indexByTask.values()) {
                if (seen.putIfAbsent(new Range(shuffle, index, index + 1), Evidence.LOG) == null) {
                    sink.reducer(shuffle, index, index + 1, nowNanos);
                }
            }
        }
    }

    private @Nullable Stage reading(int shuffle) {
        return only(stage -> stage.shuffles.contains(shuffle));
    }

    /** The one running stage that fits, or null if there are none or several. */
    private @Nullable Stage only(Predicate<Stage> fits) {
        List<Stage> fitting = stages.values().stream()
                .filter(stage -> !stage.indexByTask.isEmpty() && fits.test(stage))
                .toList();
        return fitting.size() == 1 ? fitting.get(0) : null;
    }
}
