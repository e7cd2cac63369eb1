package io.foreflow.adapters;

/** The frameworks that have an adapter. */
public enum Framework {
    SPARK,
    HADOOP
}
