package io.foreflow.lab.emulator.bench;

import io.foreflow.common.history.History;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Size;
import io.foreflow.lab.emulator.disk.DiskConfig;
import io.foreflow.lab.emulator.disk.EmulatedDisks;
import io.foreflow.lab.scenario.DiskModel;
import io.foreflow.lab.shim.DiskClient;
import io.foreflow.lab.shim.PacedSend;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** One emulated disk in this process, and servers' threads that send one real file from it over and over. */
final class DiskRig implements AutoCloseable {
    private final ExecutorService threads = Executors.newCachedThreadPool(new DefaultThreadFactory("fetches", true));
    private final ServerSocketChannel listener =
            ServerSocketChannel.open().bind(Address.loopback(0).resolve());
    private final Path path;
    private final long blockBytes;
    private final int socketBufferBytes;
    private final EmulatedDisks disks;

    DiskRig(DiskModel model, long blockBytes, int socketBufferBytes, Path lab) throws IOException {
        this.path = lab.resolve("block");
        this.blockBytes = blockBytes;
        this.socketBufferBytes = socketBufferBytes;
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.setLength(blockBytes);
        }
        DiskConfig config = new DiskConfig(List.of(lab), model, Address.loopback(0), Address.loopback(0), new Size(0));
        disks = new EmulatedDisks(config, 0, Optional.of(lab), History.NONE, (client, sizeBytes) -> {});
    }

    /** Starts a client, and returns its count of bytes. One that does not read stands for a stream that the network holds. */
    AtomicLong fetch(boolean reads) {
        AtomicLong receivedBytes = new AtomicLong();
        var unusedServer = threads.submit(this::serve);
        var unusedClient = threads.submit(() -> receive(reads, receivedBytes));
        return receivedBytes;
    }

    @Override
    public void close() throws IOException {
        threads.shutdownNow();
        disks.close();
        listener.close();
    }

    private Void serve() throws IOException {
        DiskClient client = new DiskClient(disks.port());
        try (SocketChannel socket = listener.accept().setOption(StandardSocketOptions.SO_SNDBUF, socketBufferBytes);
                FileChannel file = FileChannel.open(path);
                PacedSend send = new PacedSend(client, path.toString(), file)) {
            for (long position = 0; ; position %= blockBytes) {
                position += send.transferTo(position, blockBytes - position, socket);
            }
        }
    }

    private Void receive(boolean reads, AtomicLong receivedBytes) throws IOException, InterruptedException {
        try (SocketChannel socket =
                SocketChannel.open().setOption(StandardSocketOptions.SO_RCVBUF, socketBufferBytes)) {
            socket.connect(listener.getLocalAddress());
            if (!reads) {
                Thread.currentThread().join();
            }
            ByteBuffer buffer = ByteBuffer.allocateDirect(socketBufferBytes);
            for (int bytes = 0; bytes >= 0; bytes = socket.read(buffer.clear())) {
                receivedBytes.addAndGet(bytes);
            }
            throw new EOFException();
        }
    }
}
