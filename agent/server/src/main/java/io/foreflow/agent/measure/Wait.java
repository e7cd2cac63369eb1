package io.foreflow.agent.measure;

/** What an open fetch is waiting for. {@link io.foreflow.common.status.Waits} describes each. */
public enum Wait {
    HELD,
    READING,
    SENDING
}
