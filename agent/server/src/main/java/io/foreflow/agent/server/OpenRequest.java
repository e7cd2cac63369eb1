package io.foreflow.agent.server;

import io.foreflow.agent.frameworks.Request;
import java.util.List;

/** A request from its arrival to its answer, with one fetch for each of its blocks. */
record OpenRequest(Request request, List<ServedFetch> fetches) {
    ServedFetch first() {
        return fetches.get(0);
    }

    long sizeBytes() {
        long bytes = 0;
        for (ServedFetch fetch : fetches) {
            bytes += fetch.sizeBytes;
        }
        return bytes;
    }
}
