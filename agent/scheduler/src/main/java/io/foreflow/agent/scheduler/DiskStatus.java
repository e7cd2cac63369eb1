package io.foreflow.agent.scheduler;

/**
 * One disk's gate at one moment.
 *
 * @param limit how many streams the gate allows
 * @param bytesPerSecond the best throughput measured lately, or 0 if the disk has not been busy
 */
public record DiskStatus(int disk, int streams, int waiting, int limit, long bytesPerSecond) {}
