package io.foreflow.agent.frameworks.spark;

import io.foreflow.common.model.Names;

/** Names an executor in the cluster. */
record ExecutorId(String application, String executor) {
    ExecutorId {
        application = Names.printable(application);
        executor = Names.printable(executor);
    }
}
