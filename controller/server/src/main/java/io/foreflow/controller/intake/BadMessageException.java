package io.foreflow.controller.intake;

import java.io.IOException;

/** A message that no sound receiver sends. It costs its connection, and nothing of it is kept. */
public final class BadMessageException extends IOException {
    private static final long serialVersionUID = 1L;

    public BadMessageException(String message) {
        super(message);
    }
}
