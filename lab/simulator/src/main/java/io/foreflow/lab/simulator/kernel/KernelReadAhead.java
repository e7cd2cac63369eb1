package io.foreflow.lab.simulator.kernel;

/**
 * What Linux reads when {@code sendfile} misses a page. A miss with nothing cached before it is taken to be random, and
 * gets only what was asked for. Any other gets as much again as is cached before it.
 */
record KernelReadAhead(long maxBytes) {
    /** {@code sendfile} asks for a pipe's worth at a time. */
    private static final long CALL_BYTES = 64 << 10;

    void missed(PageCache cache, CachedFile file, long start, long end) {
        long askedBytes = Math.min(CALL_BYTES, end - start);
        long beforeBytes = file.presentBytesBefore(start, maxBytes);
        boolean isRandom = start > 0 && beforeBytes < askedBytes;
        long windowEnd = start
                + (isRandom
                        ? askedBytes
                        : Math.max(askedBytes, Math.min(maxBytes, Math.max(askedBytes, beforeBytes) + askedBytes)));
        cache.startReading(file, start, Math.min(file.sizeBytes, windowEnd));
        // A reader that reaches its window's last page has the next one read meanwhile.
        if (!isRandom && end >= windowEnd) {
            cache.startReading(
                    file, windowEnd, Math.min(file.sizeBytes, windowEnd + Math.min(maxBytes, 2 * (windowEnd - start))));
        }
    }
}
