package io.foreflow.agent.supervisor;

/** What a {@link Worker} is told to be. */
enum Duty {
    AGENT,
    /** Plain forwarding, in place of an agent that keeps failing. */
    FORWARDER
}
