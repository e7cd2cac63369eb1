package io.foreflow.eventlogs;

/** One of the totals that Spark logs as a stage ends. */
public enum Metric {
    RUN_MILLIS("executorRunTime"),
    PROCESSOR_NANOS("executorCpuTime"),
    COLLECTION_MILLIS("jvmGCTime"),
    FETCH_WAIT_MILLIS("shuffle.read.fetchWaitTime"),
    REMOTE_BYTES("shuffle.read.remoteBytesRead"),
    LOCAL_BYTES("shuffle.read.localBytesRead"),
    REMOTE_BLOCKS("shuffle.read.remoteBlocksFetched"),
    WRITTEN_BYTES("shuffle.write.bytesWritten"),
    INPUT_BYTES("input.bytesRead");

    final String accumulator;

    Metric(String key) {
        accumulator = "internal.metrics." + key;
    }
}
