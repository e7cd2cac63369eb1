package io.foreflow.controller.jobs;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLConnection;
import java.util.Optional;

/** What a job source has answered, to be read as it comes. */
final class SourceAnswer implements Closeable {
    static final int START_BYTES = 4096;

    final InputStream body;

    /** The body's first bytes, for a message. */
    final byte[] start;

    /** It changes when the body does. Empty if the source does not tell. */
    final Optional<String> version;

    /** Blocks. */
    SourceAnswer(URLConnection connection) throws IOException {
        InputStream in = connection.getInputStream();
        long lengthBytes = connection.getContentLengthLong();
        version = Optional.of(connection.getLastModified())
                .filter(millis -> millis > 0)
                .map(millis -> millis + " " + lengthBytes);
        body = new BufferedInputStream(new FilterInputStream(in) {
            private long readBytes;

            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                int count = super.read(into, offset, length);
                if (count < 0 && readBytes < lengthBytes) {
                    throw new SourceException(
                            SourceFailure.Cause.UNREACHABLE, "its answer broke off after " + readBytes + " bytes");
                }
                readBytes += Math.max(0, count);
                return count;
            }
        });
        try {
            body.mark(START_BYTES + 1);
            start = body.readNBytes(START_BYTES);
            body.reset();
            SourceReader.requireActive(start);
        } catch (IOException e) {
            body.close();
            throw e;
        }
    }

    @Override
    public void close() throws IOException {
        body.close();
    }
}
