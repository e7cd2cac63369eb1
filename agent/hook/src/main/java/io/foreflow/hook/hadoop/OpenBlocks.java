package io.foreflow.hook.hadoop;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;

/** What both Netties' {@code DefaultFileRegion} and {@code ChunkedFile} have in common. */
public final class OpenBlocks {
    private OpenBlocks() {}

    public static FileChannel fileOf(Object regionOrChunks) {
        Object file = PrivateFields.read(regionOrChunks, "file");
        return file instanceof RandomAccessFile ? ((RandomAccessFile) file).getChannel() : (FileChannel) file;
    }

    public static void skipOneByte(Object chunks) {
        long offset = (Long) PrivateFields.read(chunks, "offset") + 1;
        try {
            fileOf(chunks).position(offset);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        PrivateFields.write(chunks, "offset", offset);
    }
}
