package io.foreflow.agent.supervisor;

/** What a {@link Worker} is told to be. */
enum WorkerRole {
    AGENT,
    /** Plain forwarding, in place of an agent that keeps failing. */
    FORWARDER
}
