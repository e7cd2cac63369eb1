package io.foreflow.hook.hadoop;

import io.foreflow.hook.PrivateFields;
import io.foreflow.hook.gate.PassingThreads;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadPoolExecutor;

/** The files of a ShuffleHandler's writes. Both Netties' {@code DefaultFileRegion} and {@code ChunkedFile} have the same fields. */
public final class OpenBlocks {
    /** Each waits for its turn at a busy disk, and with fewer a crowd's first signs of life would be late. */
    private static final int READERS_PER_DISK = 16;

    /** By the NodeManager's local directory, so that a disk that hangs stops no other's. */
    private static final Map<String, ThreadPoolExecutor> READERS = new ConcurrentHashMap<>();

    private OpenBlocks() {}

    public static ThreadPoolExecutor readersOf(String path) {
        return READERS.computeIfAbsent(
                path.substring(0, path.indexOf("/usercache/") + 1),
                disk -> PassingThreads.upTo(READERS_PER_DISK, "foreflow-hook-trickle"));
    }

    public static String pathOf(Object regionOrChunks) {
        return (String) PrivateFields.read(regionOrChunks, "identifier");
    }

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
