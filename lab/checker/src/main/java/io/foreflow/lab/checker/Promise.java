package io.foreflow.lab.checker;

import io.foreflow.common.settings.Scalars;

/** The four promises, and the means to check them. Each violation's text starts with the name of the one that it breaks. */
public enum Promise {
    /** An acknowledged transfer is known to every later leader until it completes or is cancelled. */
    DURABILITY,
    /** Nobody accepts an epoch older than one it held, and a deposed leader installs nothing. */
    EPOCHS,
    /** Reducers get exactly the bytes that maps wrote. */
    BYTES,
    /** Without a prompt controller, transfers take default routing within 200 ms, and jobs go on. */
    FALLBACK,
    /** The history holds what it takes to judge the others. */
    EVIDENCE;

    @Override
    public String toString() {
        return Scalars.format(this);
    }
}
