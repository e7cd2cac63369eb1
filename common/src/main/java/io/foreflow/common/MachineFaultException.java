package io.foreflow.common;

import java.io.IOException;

/** A fault of the machine that may pass, such as a full disk. A node exits with status 1, and should be started again. */
public final class MachineFaultException extends BadInputException {
    private static final long serialVersionUID = 1L;

    public MachineFaultException(String message) {
        super(message);
    }

    public MachineFaultException(String failure, IOException cause) {
        super(describe(failure, cause), cause);
    }

    @Override
    public int exitStatus() {
        return 1;
    }
}
