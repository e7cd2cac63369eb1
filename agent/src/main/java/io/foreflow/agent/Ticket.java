package io.foreflow.agent;

import io.foreflow.adapters.Request;
import java.util.List;

/** A request from its arrival to its answer, with one fetch for each of its blocks. */
record Ticket(Request request, List<ServedFetch> fetches) {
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
