package io.foreflow.agent.server;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Warms the operating system's cache by reading, and keeps nothing. The disk gate bounds how many reads run. */
final class PageCache implements Cache {
    private static final Logger LOG = LoggerFactory.getLogger(PageCache.class);
    private static final int READ_BYTES = 1 << 20;

    /** Nobody looks at its bytes, so all readers share it. */
    private final ByteBuffer sink = ByteBuffer.allocateDirect(READ_BYTES);

    private final ExecutorService readers = Executors.newCachedThreadPool(new DefaultThreadFactory("read-ahead", true));

    @Override
    public CompletableFuture<Boolean> read(Path file, long offset, long lengthBytes) {
        return CompletableFuture.supplyAsync(() -> warm(file, offset, offset + lengthBytes), readers);
    }

    /** The kernel evicts these pages like any others, and the framework may yet want them for a retry. */
    @Override
    public void drop(Path file, long offset, long lengthBytes) {}

    private boolean warm(Path file, long start, long end) {
        ByteBuffer buffer = sink.duplicate();
        try (FileChannel channel = FileChannel.open(file)) {
            for (long position = start; position < end; position += buffer.position()) {
                if (channel.read(buffer.clear().limit((int) Math.min(READ_BYTES, end - position)), position) < 0) {
                    return false;
                }
            }
            return true;
        } catch (IOException e) {
            LOG.debug("Could not read ahead in {}: {}", file, e.toString());
            return false;
        }
    }
}
