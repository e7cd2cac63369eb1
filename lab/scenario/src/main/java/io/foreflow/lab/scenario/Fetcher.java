package io.foreflow.lab.scenario;

import java.time.Duration;

/** Whose way of fetching the simulator plays. Timeouts and waits are the framework's defaults. */
public enum Fetcher {
    /** A job's reducers on one host share a connection to each server, and ask for one block at a time. */
    SPARK,
    /** Likewise, but each reducer reads a range of partitions, and its log does not say which. */
    ADAPTIVE_SPARK,
    /** Likewise, but a reducer reads its own host's files itself, and asks each other host for all at once. */
    SPARK_SQL,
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
        return this == HADOOP ? 20 : this == SPARK_SQL ? Integer.MAX_VALUE : 1;
    }

    public boolean isAdaptive() {
        return this == ADAPTIVE_SPARK || this == SPARK_SQL;
    }

    /** How many neighbouring partitions make up one reducer's block. */
    public int partitionsPerReducer(Job job) {
        return isAdaptive() ? 2 + job.index() % 7 : 1;
    }

    /** Requests to one server share a connection if this is the same for them. */
    public long client(Job job, int reducer, int host) {
        return (long) job.index() << Integer.SIZE | (mapsPerRequest() > 1 ? reducer : host);
    }
}
