package io.foreflow.agent.server.pagecache;

import java.io.IOException;
import java.nio.file.Path;

/**
 * How much of the page cache waits to be written.
 *
 * @param thresholdBytes above this, the kernel starts to write all of it
 */
record DirtyMemory(long dirtyBytes, long thresholdBytes) {
    /** Both figures are in the file's first page, and the kernel takes as long again over the rest. */
    private static final int HEAD_BYTES = 4000;

    static DirtyMemory read(Path vmstat) throws IOException {
        KernelTable pages = new KernelTable(vmstat, HEAD_BYTES);
        long threshold = pages.find("nr_dirty_background_threshold")
                .orElseThrow(() -> new IOException(vmstat + " has no nr_dirty_background_threshold"));
        return new DirtyMemory(pages.sum("nr_dirty") * Kernel.PAGE_BYTES, threshold * Kernel.PAGE_BYTES);
    }

    /** How far it is above this part of the threshold, which is negative if it is below. */
    long bytesAbove(double share) {
        return dirtyBytes - (long) (share * thresholdBytes);
    }
}
