package io.foreflow.agent.scheduler;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Follows the reducers that read this host's files themselves, as Spark's do with their own host's blocks. No request
 * shows when they have had a block, so it counts as served when the task ends, or a moment after all were loaded.
 */
final class LocalReducers {
    /** Spark reads its local blocks first. Keeping them until the task ends would fill the memory meanwhile. */
    private static final long LINGER_NANOS = 1_000_000_000;

    private record Task(LocalShuffle shuffle, int first, int end) {}

    private final BlockCache cache;
    /** When each last waited for a load. */
    private final Map<Task, Long> waitedNanos = new LinkedHashMap<>();

    LocalReducers(BlockCache cache) {
        this.cache = cache;
    }

    void started(LocalShuffle shuffle, int first, int end, long nowNanos) {
        waitedNanos.putIfAbsent(new Task(shuffle, first, end), nowNanos);
    }

    void ended(LocalShuffle shuffle, int first, int end) {
        Task task = new Task(shuffle, first, end);
        if (waitedNanos.remove(task) != null) {
            finish(task);
        }
    }

    void sweep(long nowNanos) {
        waitedNanos.replaceAll((task, nanos) -> isLoading(task) ? nowNanos : nanos);
        waitedNanos.entrySet().removeIf(entry -> {
            boolean over = nowNanos - entry.getValue() > LINGER_NANOS;
            if (over) {
                finish(entry.getKey());
            }
            return over;
        });
    }

    boolean isIdle() {
        return waitedNanos.isEmpty();
    }

    private boolean isLoading(Task task) {
        return task.shuffle.outputs.stream()
                .anyMatch(output -> task.end <= output.file.partitions()
                        && cache.stateOf(output, task.first, task.end) == BlockCache.State.LOADING);
    }

    private void finish(Task task) {
        for (LocalOutput output : task.shuffle.outputs) {
            if (task.end <= output.file.partitions()) {
                cache.served(output, task.first, task.end);
            }
        }
    }
}
