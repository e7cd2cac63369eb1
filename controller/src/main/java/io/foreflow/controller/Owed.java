package io.foreflow.controller;

/** A report that has not been acknowledged. The planning thread owns it. */
final class Owed {
    final Request.Reported report;
    final long takenNanos;
    boolean committed;
    boolean placed;

    Owed(Request.Reported report, long takenNanos) {
        this.report = report;
        this.takenNanos = takenNanos;
    }
}
