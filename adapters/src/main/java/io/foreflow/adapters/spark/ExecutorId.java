package io.foreflow.adapters.spark;

/** Names an executor in the cluster. */
record ExecutorId(String application, String executor) {}
