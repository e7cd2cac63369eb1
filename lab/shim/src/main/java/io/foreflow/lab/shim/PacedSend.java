package io.foreflow.lab.shim;

import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Sends one block of a file no faster than the emulated disks grant its bytes. It tells them {@code CLIENT OFFSET LENGTH
 * PATH} in a line, reads each grant as a 4-byte count, and answers with an empty line once it has sent that much.
 */
public final class PacedSend implements Closeable {
    /** A real call returns once the socket's buffer is full. The connection's thread has other work, so this one does too. */
    private static final long CALL_MAX_BYTES = 256 << 10;

    private static final long RETRY_NANOS = 20_000_000;

    private final DiskClient disks;
    private final String path;
    private final FileChannel file;
    private @Nullable Socket disk;
    private long grantedBytes;

    public PacedSend(DiskClient disks, String path, FileChannel file) {
        this.disks = disks;
        this.path = path;
        this.file = file;
    }

    /** As {@link FileChannel#transferTo}: it waits for the disk, and not for the target. {@code count} is the whole rest of the block. */
    public long transferTo(long position, long count, WritableByteChannel target) throws IOException {
        long sentBytes = 0;
        while (sentBytes < Math.min(count, CALL_MAX_BYTES)) {
            awaitGrant(position + sentBytes, count - sentBytes, target);
            long bytes = file.transferTo(position + sentBytes, grantedBytes, target);
            sentBytes += bytes;
            grantedBytes -= bytes;
            if (grantedBytes > 0) {
                break;
            }
            acknowledge(sentBytes == count);
        }
        return sentBytes;
    }

    /** Gives up the rest of the block. */
    @Override
    public void close() throws IOException {
        Socket last = disk;
        disk = null;
        if (last != null) {
            last.close();
        }
    }

    /** A host's processes start in any order, so disks that are away are waited for. */
    private void awaitGrant(long position, long count, WritableByteChannel target) throws IOException {
        while (grantedBytes == 0) {
            try {
                if (disk == null) {
                    disk = disks.take();
                    String request = clientOf(target) + " " + position + " " + count + " " + path + "\n";
                    disk.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
                }
                byte[] grant = new byte[Integer.BYTES];
                new DataInputStream(disk.getInputStream()).readFully(grant);
                grantedBytes = ByteBuffer.wrap(grant).getInt();
            } catch (IOException away) {
                close();
                if (Thread.currentThread().isInterrupted()) {
                    throw away;
                }
                LockSupport.parkNanos(RETRY_NANOS);
            }
        }
    }

    private void acknowledge(boolean isLast) throws IOException {
        Socket granter = Objects.requireNonNull(disk);
        try {
            granter.getOutputStream().write('\n');
            if (isLast) {
                disk = null;
                disks.giveBack(granter);
            }
        } catch (IOException away) {
            close();
        }
    }

    /** An encrypting server sends a file into a buffer, which has no address. */
    private static String clientOf(WritableByteChannel target) {
        return target instanceof SocketChannel channel
                ? nameOf((InetSocketAddress) channel.socket().getRemoteSocketAddress())
                : "-";
    }

    /** How a request names the client that has this address. */
    public static String nameOf(InetSocketAddress client) {
        return client.getAddress().getHostAddress() + ":" + client.getPort();
    }
}
