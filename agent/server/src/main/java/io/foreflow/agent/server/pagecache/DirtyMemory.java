package io.foreflow.agent.server.pagecache;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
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
        try (InputStream in = Files.newInputStream(vmstat)) {
            String text = new String(in.readNBytes(HEAD_BYTES), US_ASCII);
            return new DirtyMemory(bytesOf(text, "\nnr_dirty "), bytesOf(text, "\nnr_dirty_background_threshold "));
        }
    }

    /** How far it is above this part of the threshold, which is negative if it is below. */
    long bytesAbove(double share) {
        return dirtyBytes - (long) (share * thresholdBytes);
    }

    private static long bytesOf(String text, String key) throws IOException {
        int at = text.indexOf(key);
        if (at < 0) {
            throw new IOException("The kernel does not give" + key.replace('\n', ' '));
        }
        at += key.length();
        return Long.parseLong(text, at, text.indexOf('\n', at), 10) * Kernel.PAGE_BYTES;
    }
}
