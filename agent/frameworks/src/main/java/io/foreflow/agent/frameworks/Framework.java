package io.foreflow.agent.frameworks;

/** The frameworks that have an adapter. */
public enum Framework {
    SPARK,

    /** MapReduce and Tez. */
    HADOOP,

    /** All three together, under one NodeManager. */
    YARN
}
