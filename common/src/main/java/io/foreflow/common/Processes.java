package io.foreflow.common;

/** Waits for a process that may have ended, and whose id may be another's by now. */
public final class Processes {
    private Processes() {}

    /** Returns its exit status, and keeps an interrupt for later. {@link Process#onExit} would wait for the id's new owner. */
    public static int awaitEnd(Process process) {
        try {
            return process.waitFor();
        } catch (InterruptedException e) {
            int status = awaitEnd(process);
            Thread.currentThread().interrupt();
            return status;
        }
    }
}
