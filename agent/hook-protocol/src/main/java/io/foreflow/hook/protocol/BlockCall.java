package io.foreflow.hook.protocol;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/**
 * The call of a DataNode's hook: some bytes of one of HDFS's blocks. One that opens a stream is a client's read, whose chunks
 * are its steps of {@link #CHUNK_BYTES}. One that is only accepted tells of a block that has just been written. A reader
 * skips trailing fields that it does not know.
 */
public final class BlockCall {
    public static final String FRAMEWORK = "hdfs";
    public static final int CHUNK_BYTES = 2 << 20;

    /** No device has this number. Finding the real one may wait for a disk, so a hook leaves that to the agent. */
    public static final long UNRESOLVED = 0;

    /** With no link in it, as has {@link #checksumFile}, unless the device is {@link #UNRESOLVED}. */
    public final String file;

    public final String checksumFile;

    /** The files' {@code st_dev}. */
    public final long device;

    public final long fileBytes;
    public final long start;
    public final long end;

    /** What the client calls itself, which is the same for all tasks of one executor. */
    public final String client;

    public BlockCall(
            String file, String checksumFile, long device, long fileBytes, long start, long end, String client) {
        this.file = file;
        this.checksumFile = checksumFile;
        this.device = device;
        this.fileBytes = fileBytes;
        this.start = start;
        this.end = end;
        this.client = client;
    }

    public static BlockCall decode(byte[] bytes) throws IOException {
        DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes));
        BlockCall call = new BlockCall(
                in.readUTF(), in.readUTF(), in.readLong(), in.readLong(), in.readLong(), in.readLong(), in.readUTF());
        if (call.start < 0
                || call.start >= call.end
                || call.end > call.fileBytes
                || call.fileBytes / CHUNK_BYTES >= Integer.MAX_VALUE) {
            throw new IOException("no block of " + call.fileBytes + " bytes has " + call.start + " to " + call.end);
        }
        return call;
    }

    public byte[] encode() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream out = new DataOutputStream(bytes);
        out.writeUTF(file);
        out.writeUTF(checksumFile);
        out.writeLong(device);
        out.writeLong(fileBytes);
        out.writeLong(start);
        out.writeLong(end);
        out.writeUTF(client);
        return bytes.toByteArray();
    }

    /**
     * An agent loads all from here on for the first read of it. Parquet and ORC are read from the end backwards: the footer's
     * length, the footer, and then indexes. A file of up to 1 MB comes whole, which takes less time than a second seek.
     */
    public static long footerStart(long fileBytes) {
        return fileBytes <= 1 << 20 ? 0 : fileBytes - (64 << 10);
    }

    public int chunks() {
        return chunkAt(end - 1) + 1;
    }

    public int chunkAt(long offset) {
        return (int) ((offset - start) / CHUNK_BYTES);
    }

    public long startOf(int chunk) {
        return start + (long) chunk * CHUNK_BYTES;
    }
}
