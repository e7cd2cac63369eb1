package io.foreflow.controller.raft;

/** This replica does not lead the term that it was asked to act in, or no longer does. */
public final class NotLeaderException extends Exception {
    private static final long serialVersionUID = 1L;

    public NotLeaderException(long term) {
        super("not the leader of term " + term, null, false, false);
    }
}
