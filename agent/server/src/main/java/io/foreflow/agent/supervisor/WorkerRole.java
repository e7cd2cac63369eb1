package io.foreflow.agent.supervisor;

/** What a {@link Worker} is told to be. Each is tried when the one before it cannot run. */
enum WorkerRole {
    AGENT,
    /** An agent with the last settings that worked, since it refuses those in its files. */
    AGENT_AS_BEFORE,
    /** Plain forwarding, in place of an agent that keeps failing. */
    FORWARDER
}
