package io.foreflow.agent.server;

/** How much an agent does. An operator can change it while the agent runs. */
public enum Mode {
    ACTIVE,
    /** Predicts and reports, but holds, steers, paces and reads ahead nothing. */
    OBSERVE,
    /** Like {@link #OBSERVE} for the connections that it has, and does not even parse new ones. */
    PASS_THROUGH
}
