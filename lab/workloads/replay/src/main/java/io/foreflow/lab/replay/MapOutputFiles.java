package io.foreflow.lab.replay;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;

/** One map's data and index files. As in Spark, each is written under a temporary name and then renamed. */
final class MapOutputFiles {
    private static final ThreadLocal<ByteBuffer> BUFFERS =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(256 << 10));

    private final Path data;
    private final Path index;
    private final Path unfinishedData;
    private final long[] sizesBytes;

    MapOutputFiles(ExecutorFiles files, long taskId, long[] sizesBytes) {
        this.data = files.data(taskId);
        this.index = files.index(taskId);
        this.unfinishedData = temporary(data);
        this.sizesBytes = sizesBytes;
    }

    /** Returns each partition's CRC-32C. */
    long[] writeData(IntFunction<BlockContents> contents) throws IOException {
        long[] checksums = new long[sizesBytes.length];
        ByteBuffer buffer = BUFFERS.get().clear();
        Files.createDirectories(data.resolveSibling(""));
        try (FileChannel out =
                FileChannel.open(unfinishedData, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            for (int partition = 0; partition < sizesBytes.length; partition++) {
                checksums[partition] = write(contents.apply(partition), sizesBytes[partition], buffer, out);
            }
            drain(buffer, out);
        }
        return checksums;
    }

    /** Spark renames the index first, so for a moment it exists without its data. */
    void commit() throws IOException {
        ByteBuffer offsets = ByteBuffer.allocate(Long.BYTES * (sizesBytes.length + 1));
        long offset = 0;
        offsets.putLong(offset);
        for (long sizeBytes : sizesBytes) {
            offset += sizeBytes;
            offsets.putLong(offset);
        }
        Files.createDirectories(index.resolveSibling(""));
        Files.move(Files.write(temporary(index), offsets.array()), index, StandardCopyOption.ATOMIC_MOVE);
        Files.move(unfinishedData, data, StandardCopyOption.ATOMIC_MOVE);
    }

    private static long write(BlockContents contents, long sizeBytes, ByteBuffer buffer, FileChannel out)
            throws IOException {
        CRC32C checksum = new CRC32C();
        for (long offset = 0; offset < sizeBytes; ) {
            if (buffer.remaining() < Long.BYTES) {
                drain(buffer, out);
            }
            int length = (int) Math.min(sizeBytes - offset, buffer.remaining() & -Long.BYTES);
            ByteBuffer piece = buffer.slice(buffer.position(), length);
            contents.fill(piece, offset);
            checksum.update(piece.flip());
            buffer.position(buffer.position() + length);
            offset += length;
        }
        return checksum.getValue();
    }

    private static void drain(ByteBuffer buffer, FileChannel out) throws IOException {
        buffer.flip();
        while (buffer.hasRemaining()) {
            out.write(buffer);
        }
        buffer.clear();
    }

    private static Path temporary(Path file) {
        return file.resolveSibling(file.getFileName() + "." + UUID.randomUUID());
    }
}
