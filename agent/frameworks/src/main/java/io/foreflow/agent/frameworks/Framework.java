package io.foreflow.agent.frameworks;

/** The frameworks that have an adapter. */
public enum Framework {
    SPARK,
    HADOOP,

    /** Spark and MapReduce together, under one NodeManager. */
    YARN
}
