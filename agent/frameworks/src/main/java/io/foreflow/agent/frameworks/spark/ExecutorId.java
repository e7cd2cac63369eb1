package io.foreflow.agent.frameworks.spark;

/** Names an executor in the cluster. */
record ExecutorId(String application, String executor) {}
