package io.foreflow.agent.scheduler;

/**
 * What has been read ahead since the scheduler started.
 *
 * @param readBytes all that was read into the cache, or found there
 * @param usedBytes of those, the bytes that a reducer then took
 * @param wastedBytes of those, the bytes that were given up unused
 * @param heldBytes the memory that the cache takes now
 */
public record CacheCounts(long readBytes, long usedBytes, long wastedBytes, long heldBytes) {}
