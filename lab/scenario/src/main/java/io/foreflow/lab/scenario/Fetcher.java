package io.foreflow.lab.scenario;

import java.time.Duration;

/** Whose way of fetching the simulator plays. Timeouts and waits are the framework's defaults. */
public enum Fetcher {
    /** A job's reducers on one host share a connection to each server, and ask for one block at a time. */
    SPARK,
    /** Likewise, but each reducer reads a range of partitions, and its log does not say which. */
    ADAPTIVE_SPARK,
    /** A reducer has its own connection to each server, and asks it for several maps' blocks at once. */
    HADOOP;

    /** Spark's {@code spark.shuffle.io.maxRetries}. After these, the reducer fails and the server's maps run again. */
    public static final int RETRIES = 3;

    /** Spark's {@code spark.stage.maxConsecutiveAttempts}. A job fails when one reducer has failed this often. */
    public static final int REDUCER_FAILURES_MAX = 4;

    /** How long a connection with open requests may carry nothing in either direction. */
    public Duration timeout() {
        return Duration.ofSeconds(this == HADOOP ? 180 : 120);
    }

    /** From a failed request until the next attempt. */
    public Duration retryWait() {
        return Duration.ofSeconds(this == HADOOP ? 13 : 5);
    }

    public int mapsPerRequest() {
        return this == HADOOP ? 20 : 1;
    }

    /** How many neighbouring partitions make up one reducer's block. */
    public int partitionsPerReducer(Job job) {
        return this == ADAPTIVE_SPARK ? 2 + job.index() % 7 : 1;
    }

    /** Requests to one server share a connection if this is the same for them. */
    public long client(Job job, int reducer) {
        return (long) job.index() << Integer.SIZE | (this == HADOOP ? reducer : job.reducerHost(reducer));
    }
}
