package io.foreflow.agent.frameworks.spark;

import java.util.List;

/** The calls to a shuffle server that say something about its disks or its clients. */
sealed interface Call {
    /** About what it takes while it waits for its answer. */
    long heapBytes();

    /** The first step of authentication, which names the application even if the rest will be encrypted. */
    record Login(String application) implements Call {
        @Override
        public long heapBytes() {
            return heapBytesOf(application);
        }
    }

    /** Partitions {@code [firstPartition, endPartition)} of one output. */
    record Chunk(OutputId output, int firstPartition, int endPartition) {}

    /** Opens a stream of chunks that one executor wrote, to be asked for by their place in this list. */
    record Open(ExecutorId writer, List<Chunk> chunks) implements Call {
        private static final int CHUNK_BYTES = 56;

        @Override
        public long heapBytes() {
            return heapBytesOf(writer) + (long) CHUNK_BYTES * chunks.size();
        }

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
    record Register(ExecutorId executor, List<String> directories, int subdirectories) implements Call {
        @Override
        public long heapBytes() {
            return heapBytesOf(executor)
                    + directories.stream().mapToLong(Call::heapBytesOf).sum();
        }
    }

    private static long heapBytesOf(ExecutorId executor) {
        return heapBytesOf(executor.application()) + heapBytesOf(executor.executor());
    }

    private static long heapBytesOf(String text) {
        return 48 + 2L * text.length();
    }
}
