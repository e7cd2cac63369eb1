package io.foreflow.core.net;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Collects the heads of HTTP messages from a stream, exactly as they were sent. It has one character for each byte, so
 * ISO 8859-1 gives the bytes back. For those who pass messages on, and so cannot use a codec that rewrites them.
 */
public final class HttpHeadReader {
    public static final int SIZE_MAX_BYTES = 16 * 1024;

    private static final String END = "\r\n\r\n";

    private final StringBuilder head = new StringBuilder(0);

    /** Consumes bytes up to the end of a head and returns it, or returns null when they run out or it {@link #isFull}. */
    public @Nullable String read(ByteBuf bytes) {
        while (bytes.isReadable() && !isFull()) {
            char next = (char) bytes.readUnsignedByte();
            head.append(next);
            if (next == '\n' && head.indexOf(END, head.length() - END.length()) >= 0) {
                return takeUnfinished();
            }
        }
        return null;
    }

    /** Whether the head is too long to read. */
    public boolean isFull() {
        return head.length() >= SIZE_MAX_BYTES;
    }

    /** Whether what has come of the unfinished head could be the start of one with this prefix. */
    public boolean mayStartWith(String prefix) {
        return prefix.startsWith(head.substring(0, Math.min(head.length(), prefix.length())));
    }

    /** Returns what has come of the unfinished head, and starts again. */
    public String takeUnfinished() {
        String text = head.toString();
        head.setLength(0);
        return text;
    }
}
