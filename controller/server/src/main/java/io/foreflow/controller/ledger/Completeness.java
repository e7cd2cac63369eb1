package io.foreflow.controller.ledger;

/** Whether a replica's ledger holds every acknowledged transfer that is still live. */
public enum Completeness {
    /** It leads, and each host's agent has said so to it, or has been given up. */
    COMPLETE,
    /** Nothing is known to be missing. Only a leader hears the agents, so a follower says no more than this. */
    UNCONFIRMED,
    /** An agent has shown that the ledger has gone back, and not all have confirmed it since. */
    RECOVERING
}
