package io.foreflow.cli;

import io.foreflow.common.settings.Address;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Stands in front of a shuffle service and gives all its connections one rate between them, as a slow disk would. */
final class SlowServer implements AutoCloseable {
    private static final int PIECE_BYTES = 64_000;
    /** Control replies touch no disk. */
    private static final int FREE_BYTES = 1000;

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final ServerSocket listener = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
    private volatile long bytesPerSecond = Long.MAX_VALUE;

    SlowServer(Address real) throws IOException {
        threads.submit(() -> {
            while (!listener.isClosed()) {
                Socket client = listener.accept();
                threads.submit(() -> serve(client, real));
            }
            return null;
        });
    }

    Address address() {
        return Address.loopback(listener.getLocalPort());
    }

    /** At 0 it stalls. */
    void setRate(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
    }

    private boolean serve(Socket client, Address real) throws IOException, InterruptedException {
        try (client;
                Socket server = new Socket(real.host(), real.port())) {
            client.setTcpNoDelay(true);
            server.setTcpNoDelay(true);
            threads.submit(() -> {
                try (server) {
                    return client.getInputStream().transferTo(server.getOutputStream());
                }
            });
            InputStream answers = server.getInputStream();
            byte[] piece = new byte[PIECE_BYTES];
            for (int size = answers.read(piece); size > 0; size = answers.read(piece)) {
                if (size > FREE_BYTES) {
                    read(size);
                }
                client.getOutputStream().write(piece, 0, size);
            }
            return true;
        }
    }

    private synchronized void read(int bytes) throws InterruptedException {
        long rate;
        while ((rate = bytesPerSecond) == 0) {
            Thread.sleep(50);
        }
        TimeUnit.NANOSECONDS.sleep(TimeUnit.SECONDS.toNanos(bytes) / rate);
    }
}
