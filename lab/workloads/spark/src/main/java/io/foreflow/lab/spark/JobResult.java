package io.foreflow.lab.spark;

/**
 * How one job went.
 *
 * @param problem why it failed or was wrong; empty if it was right
 */
record JobResult(String name, double startS, double endS, String problem, Traffic traffic) {}
