package io.foreflow.controller.raft.disk;

import com.google.protobuf.CodedOutputStream;
import io.foreflow.wire.replica.LogRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The layout of one file of the log. Numbers are big-endian.
 *
 * <pre>
 * header  u32 "FFLG", u32 format version, u64 sequence, u64 salt, u32 bytes used of the previous file, u32 CRC32C
 * record  u32 length, u32 CRC32C of the salt and the body, the body (a LogRecord)
 * </pre>
 *
 * <p>Files are reused without being cleared. The salt is new each time, so the first record that fails its checksum,
 * whether torn or left over, ends the file.
 */
record Segment(long sequence, long salt, int previousUsedBytes) {
    static final int HEADER_BYTES = 32;

    private static final int MAGIC = 0x46464c47;
    private static final int RECORD_HEADER_BYTES = 8;

    /** Empty if the file was prepared for this sequence number but never begun. */
    static Optional<Segment> readHeader(ByteBuffer in, long sequence) throws IOException {
        if (in.remaining() < HEADER_BYTES || in.getInt() != MAGIC) {
            return Optional.empty();
        }
        int version = in.getInt();
        Segment segment = new Segment(in.getLong(), in.getLong(), in.getInt());
        if (in.getInt() != checksum(0, in.slice(0, HEADER_BYTES - Integer.BYTES))) {
            return Optional.empty();
        }
        Directory.requireKnownFormat(version);
        return Optional.of(segment).filter(found -> found.sequence() == sequence);
    }

    static int sizeBytes(LogRecord record) {
        return RECORD_HEADER_BYTES + record.getSerializedSize();
    }

    void writeHeader(ByteBuffer out) {
        int start = out.position();
        out.putInt(MAGIC)
                .putInt(Directory.FORMAT_VERSION)
                .putLong(sequence)
                .putLong(salt)
                .putInt(previousUsedBytes);
        out.putInt(checksum(0, out.slice(start, out.position() - start)));
    }

    void write(LogRecord record, ByteBuffer out) throws IOException {
        int length = record.getSerializedSize();
        ByteBuffer body = out.slice(out.position() + RECORD_HEADER_BYTES, length);
        CodedOutputStream coded = CodedOutputStream.newInstance(body.duplicate());
        record.writeTo(coded);
        coded.flush();
        out.putInt(length).putInt(checksum(salt, body)).position(out.position() + length);
    }

    /** Leaves the buffer at the end of the last sound record. */
    List<LogRecord> readRecords(ByteBuffer in) throws IOException {
        List<LogRecord> records = new ArrayList<>();
        while (in.remaining() > RECORD_HEADER_BYTES) {
            int length = in.getInt(in.position());
            if (length <= 0 || length > in.remaining() - RECORD_HEADER_BYTES) {
                break;
            }
            ByteBuffer body = in.slice(in.position() + RECORD_HEADER_BYTES, length);
            if (in.getInt(in.position() + Integer.BYTES) != checksum(salt, body.duplicate())) {
                break;
            }
            records.add(LogRecord.parseFrom(body));
            in.position(in.position() + RECORD_HEADER_BYTES + length);
        }
        return records;
    }

    private static int checksum(long salt, ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, salt));
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
