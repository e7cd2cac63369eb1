package io.foreflow.common.net;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Collects the heads of HTTP messages from a stream, exactly as they were sent. It has one character for each byte, so
 * ISO 8859-1 gives the bytes back. For those who pass messages on, and so cannot use a codec that rewrites them.
 */
public final class HttpHeadReader {
    public static final int SIZE_MAX_BYTES = 16 * 1024;

    private static final String END = "\r\n\r\n";

    private static final Pattern CONTENT_LENGTH = Pattern.compile("(?im)^content-length: *(\\d{1,18}) *$");

    private final StringBuilder head = new StringBuilder(0);

    public static OptionalLong contentLength(String head) {
        Matcher length = CONTENT_LENGTH.matcher(head);
        return length.find() ? OptionalLong.of(Long.parseLong(length.group(1))) : OptionalLong.empty();
    }

    /** Whether these bytes are a whole head and nothing more. */
    public static boolean isOneHead(byte[] bytes) {
        int end = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(END);
        return end >= 0 && end + END.length() == bytes.length;
    }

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
