package io.foreflow.agent.server;

import io.foreflow.agent.frameworks.Request;
import io.foreflow.common.model.Shuffle;
import java.util.List;

/** A request from its arrival to its answer, with one fetch for each of its blocks. */
final class OpenRequest {
    final Request request;
    final long arrivalNanos;
    final List<ServedFetch> fetches;

    /** It came while the agent was active. Otherwise it is not set aside because its file seems to be gone. */
    boolean wasHeld;
    /** It goes to the server as soon as those before it in its stream have. */
    boolean released;

    /** The server has begun to send its blocks. */
    boolean accepted;

    /** The reply to one of the client's calls waits behind its blocks. */
    boolean delaysReply;

    OpenRequest(Request request, List<ServedFetch> fetches, long arrivalNanos) {
        this.request = request;
        this.fetches = fetches;
        this.arrivalNanos = arrivalNanos;
    }

    ServedFetch first() {
        return fetches.get(0);
    }

    Shuffle shuffle() {
        return first().block().output().shuffle();
    }
}
