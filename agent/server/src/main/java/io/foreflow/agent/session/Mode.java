package io.foreflow.agent.session;

/** How much an agent does. An operator can change it while the agent runs. */
public enum Mode {
    ACTIVE,
    /** Predicts and reports, but holds, steers and reads ahead nothing. */
    OBSERVE,
    /** Only counts bytes, and does not look for their files. */
    PASS_THROUGH
}
