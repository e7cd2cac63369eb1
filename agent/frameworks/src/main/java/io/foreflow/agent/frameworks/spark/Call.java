package io.foreflow.agent.frameworks.spark;

import java.util.List;

/** The calls to a shuffle server that say something about its disks. */
sealed interface Call {
    /** Partitions {@code [firstPartition, endPartition)} of one output. */
    record Chunk(OutputId output, int firstPartition, int endPartition) {}

    /** Opens a stream of chunks that one executor wrote, to be asked for by their place in this list. */
    record Open(ExecutorId writer, List<Chunk> chunks) implements Call {
        /** Whether its task reads more than one partition, as when adaptive execution has coalesced them. */
        boolean spansPartitions() {
            int first = chunks.get(0).firstPartition();
            for (Chunk chunk : chunks) {
                if (chunk.firstPartition() != first || chunk.endPartition() != first + 1) {
                    return true;
                }
            }
            return false;
        }
    }

    /** Tells the external shuffle service where an executor keeps its files. */
    record Register(ExecutorId executor, List<String> directories, int subdirectories) implements Call {}
}
