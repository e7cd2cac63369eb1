package io.foreflow.common.model;

/** Partitions {@code [firstPartition, endPartition)} of one map output: one contiguous read. */
public record Block(MapOutput output, int firstPartition, int endPartition) {
    public long offset() {
        return output.offsetOf(firstPartition);
    }

    public long sizeBytes() {
        return output.sizeBytes(firstPartition, endPartition);
    }
}
