package io.foreflow.linux;

import com.sun.jna.Native;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Sends datagrams over IPv4, and tells whether this host's packet filter dropped them. Java does not say which error it got. */
public final class FilteredDatagrams {
    private static final short AF_INET = 2;
    private static final int SOCK_DGRAM_NONBLOCK_CLOEXEC = 2 | Libc.O_NONBLOCK | Libc.O_CLOEXEC;
    private static final int EPERM = 1;
    private static final int SOCKADDR_IN_BYTES = 16;

    /** It stays open until the process ends. If it could not be opened, every call on it fails. */
    private final int socket = Libc.socket(AF_INET, SOCK_DGRAM_NONBLOCK_CLOEXEC, 0);

    public boolean isDropped(byte[] datagram, InetSocketAddress to) {
        byte[] address = ByteBuffer.allocate(SOCKADDR_IN_BYTES)
                .order(ByteOrder.nativeOrder())
                .putShort(AF_INET)
                .order(ByteOrder.BIG_ENDIAN)
                .putShort((short) to.getPort())
                .put(to.getAddress().getAddress())
                .array();
        return Libc.sendto(socket, datagram, datagram.length, 0, address, address.length) < 0
                && Native.getLastError() == EPERM;
    }
}
