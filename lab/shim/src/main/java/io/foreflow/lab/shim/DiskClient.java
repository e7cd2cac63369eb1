package io.foreflow.lab.shim;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/** A server's connections to its host's emulated disks. Each serves one read at a time. Safe from any thread. */
public final class DiskClient {
    private final int port;
    private final Deque<Socket> idle = new ConcurrentLinkedDeque<>();

    public DiskClient(int port) {
        this.port = port;
    }

    /** The disks may have restarted since it was last used. */
    Socket take() throws IOException {
        Socket socket = idle.poll();
        if (socket == null) {
            socket = new Socket(InetAddress.getLoopbackAddress(), port);
            socket.setTcpNoDelay(true);
        }
        return socket;
    }

    void giveBack(Socket socket) {
        idle.push(socket);
    }
}
