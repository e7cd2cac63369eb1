package io.foreflow.hook.door;

import io.foreflow.hook.protocol.Events;

/** Hears one hook, on the agent's loop. Nothing has checked that its events make sense. An exception closes the link. */
public interface HookListener extends Events {
    /** No more events come in this turn of the loop. */
    default void batchEnded() {}

    /** Comes once and last, whichever side closed. The hook lets everything go, and knocks again. */
    default void closed(String why) {}
}
