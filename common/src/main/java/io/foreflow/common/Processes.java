package io.foreflow.common;

import java.util.List;

/** The JDK's calls that go by a process's id alone, made safe for one that has ended and whose id is another's by now. */
public final class Processes {
    private Processes() {}

    /** Returns its exit status, and keeps an interrupt for later. {@link Process#onExit} would wait for the id's new owner. */
    public static int awaitEnd(Process process) {
        boolean interrupted = false;
        try {
            while (true) {
                try {
                    return process.waitFor();
                } catch (InterruptedException e) {
                    interrupted = true;
                }
            }
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** None once it has ended. {@link ProcessHandle#descendants} would list those of the id's new owner. */
    public static List<ProcessHandle> descendantsOf(ProcessHandle process) {
        List<ProcessHandle> listed = process.descendants().toList();
        return process.isAlive() ? listed : List.of();
    }
}
