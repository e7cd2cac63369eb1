package io.foreflow.common.model;

import java.nio.ByteBuffer;

/**
 * An agent's datagram to its own kernel, which lets one server's packets keep their marks for so long. A length of 0 ends them.
 *
 * @param sentNanos by the host's monotonic clock, for a reader that gets it later than the kernel would
 */
public record MarkRenewal(int serverPort, int millis, int dscp, long sentNanos) {
    public static final int BYTES = 3 * Character.BYTES + Long.BYTES;

    public static MarkRenewal read(ByteBuffer in) {
        return new MarkRenewal(in.getChar(), in.getChar(), in.getChar(), in.getLong());
    }

    public byte[] bytes() {
        return ByteBuffer.allocate(BYTES)
                .putChar((char) serverPort)
                .putChar((char) millis)
                .putChar((char) dscp)
                .putLong(sentNanos)
                .array();
    }
}
