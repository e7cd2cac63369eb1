package io.foreflow.protocol.transfers;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Columns of numbers that are not negative, each in as few bits as its range needs. It begins with the count of rows, as
 * a varint. Each column is then its least value, as a varint, a byte for its width in bits, and every row's excess over
 * that value, lowest bit first. A constant column so takes no room for its rows.
 */
final class PackedColumns {
    /** Keeps a few bytes of constant columns from standing for gigabytes. */
    static final int ROWS_MAX = 1 << 15;

    /** So that a value and the bits left over from the last fit in a long. */
    static final int WIDTH_MAX_BITS = Long.SIZE - Byte.SIZE;

    private PackedColumns() {}

    /** Empty if they are beyond the limits. The columns are of one length. */
    static Optional<ByteString> pack(long[]... columns) {
        int rows = columns[0].length;
        if (rows > ROWS_MAX) {
            return Optional.empty();
        }
        ByteBuffer out = ByteBuffer.allocate(Integer.BYTES + columns.length * (2 * Long.BYTES + rows * Long.BYTES));
        putVarint(out, rows);
        for (long[] column : columns) {
            long least = rows == 0 ? 0 : column[0];
            long most = least;
            for (long value : column) {
                least = Math.min(least, value);
                most = Math.max(most, value);
            }
            int width = Long.SIZE - Long.numberOfLeadingZeros(most - least);
            if (least < 0 || width > WIDTH_MAX_BITS) {
                return Optional.empty();
            }
            putVarint(out, least);
            putBits(out.put((byte) width), column, least, width);
        }
        return Optional.of(ByteString.copyFrom(out.flip()));
    }

    static long[][] unpack(ByteString packed, int count) throws InvalidProtocolBufferException {
        try {
            CodedInputStream in = packed.newCodedInput();
            int rows = in.readUInt32();
            require(rows >= 0 && rows <= ROWS_MAX);
            long[][] columns = new long[count][];
            for (int column = 0; column < count; column++) {
                long least = in.readUInt64();
                int width = in.readRawByte();
                require(width >= 0 && width <= WIDTH_MAX_BITS);
                columns[column] = bits(in.readRawBytes((rows * width + Byte.SIZE - 1) / Byte.SIZE), rows, least, width);
            }
            require(in.isAtEnd());
            return columns;
        } catch (IOException e) {
            throw new InvalidProtocolBufferException(e);
        }
    }

    private static void putBits(ByteBuffer out, long[] column, long least, int width) {
        long pending = 0;
        int pendingBits = 0;
        for (long value : column) {
            pending |= (value - least) << pendingBits;
            for (pendingBits += width; pendingBits >= Byte.SIZE; pendingBits -= Byte.SIZE) {
                out.put((byte) pending);
                pending >>>= Byte.SIZE;
            }
        }
        if (pendingBits > 0) {
            out.put((byte) pending);
        }
    }

    private static long[] bits(byte[] bytes, int rows, long least, int width) {
        long[] column = new long[rows];
        long pending = 0;
        int pendingBits = 0;
        int at = 0;
        for (int row = 0; row < rows; row++) {
            for (; pendingBits < width; pendingBits += Byte.SIZE) {
                pending |= Byte.toUnsignedLong(bytes[at++]) << pendingBits;
            }
            column[row] = least + (pending & ((1L << width) - 1));
            pending >>>= width;
            pendingBits -= width;
        }
        return column;
    }

    private static void putVarint(ByteBuffer out, long value) {
        long rest = value;
        for (; rest >= 0x80; rest >>>= 7) {
            out.put((byte) (rest | 0x80));
        }
        out.put((byte) rest);
    }

    private static void require(boolean sound) throws IOException {
        if (!sound) {
            throw new IOException("packed columns are malformed");
        }
    }
}
