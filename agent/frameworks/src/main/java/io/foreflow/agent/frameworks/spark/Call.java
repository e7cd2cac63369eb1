package io.foreflow.agent.frameworks.spark;

import java.util.List;

/** The calls to a shuffle server that say something about its disks or its clients. */
sealed interface Call {

    /** Partitions {@code [firstPartition, endPartition)} of one output. */
    record Chunk(OutputId output, int firstPartition, int endPartition) {}

    /** Opens a stream of chunks that one executor wrote, to be asked for by their place in this list. */
    record Open(ExecutorId writer, List<Chunk> chunks) implements Call {

        /**
         * As much of its task's range as it shows. A task leaves out each map's empty partitions at either end, and may cut
         * one map's blocks between two calls.
         */
        TaskRanges.Range range() {
            int first = Integer.MAX_VALUE;
            int end = 0;
            for (Chunk chunk : chunks) {
                first = Math.min(first, chunk.firstPartition());
                end = Math.max(end, chunk.endPartition());
            }
            return new TaskRanges.Range(first, end);
        }

        /** If so, {@link #range} is all of its task's: one map's blocks run to the range's end, and the next's from its start. */
        boolean spansMaps() {
            return !chunks.get(0).output().equals(chunks.get(chunks.size() - 1).output());
        }

        int shuffle() {
            return chunks.get(0).output().shuffle();
        }
    }

    /** The driver ends the merging of a shuffle's pushed blocks, just before its reducers start. */
    record FinalizeMerge(String application, int shuffle) implements Call {}

    /** Tells the external shuffle service where an executor keeps its files. */
    record Register(ExecutorId executor, List<String> directories, int subdirectories) implements Call {}
}
