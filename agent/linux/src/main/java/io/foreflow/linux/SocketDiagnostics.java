package io.foreflow.linux;

import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Reads the state of another process's socket, as {@code ss} does: see {@code sock_diag(7)}. That needs no
 * privilege, but sees only the agent's own network namespace. The kernel answers within the call. One thread owns it.
 */
public final class SocketDiagnostics {
    private static final int AF_INET = 2;
    private static final int AF_INET6 = 10;
    private static final int AF_NETLINK = 16;
    private static final int SOCK_RAW_NONBLOCK_CLOEXEC = 3 | Libc.O_NONBLOCK | Libc.O_CLOEXEC;
    private static final int NETLINK_SOCK_DIAG = 4;
    private static final short TCPDIAG_GETSOCK = 18;
    private static final short SOCK_DIAG_BY_FAMILY = 20;
    private static final short NLM_F_REQUEST = 1;
    private static final short NLM_F_DUMP = 0x300;
    private static final byte IPPROTO_TCP = 6;
    private static final short INET_DIAG_INFO = 2;
    private static final short INET_DIAG_TOS = 5;
    private static final int ECN_BITS = 2;
    private static final byte TCP_ESTABLISHED = 1;
    private static final byte TCP_LISTEN = 10;
    private static final int ALL_STATES = -1;
    private static final long NO_COOKIE = -1;

    // The sizes of struct nlmsghdr, inet_diag_req, inet_diag_req_v2, inet_diag_msg and rtattr.
    private static final int HEADER_BYTES = 16;
    private static final int LIST_REQUEST_BYTES = 60;
    private static final int REQUEST_BYTES = 56;
    private static final int MESSAGE_BYTES = 72;
    private static final int ATTRIBUTE_BYTES = 4;

    private static final int ADDRESS_BYTES = 16;
    private static final int SOCKET_ID_BYTES = 48;

    // Offsets in inet_diag_msg.
    private static final int LOCAL_PORT_OFFSET = 4;
    private static final int PEER_PORT_OFFSET = 6;
    private static final int LOCAL_ADDRESS_OFFSET = 8;
    private static final int PEER_ADDRESS_OFFSET = 24;

    /** The two ends of a TCP connection. */
    public record Ends(InetSocketAddress local, InetSocketAddress peer) {}

    /** It stays open until the process ends. If it could not be opened, every call on it fails. */
    private final int netlink = Libc.socket(AF_NETLINK, SOCK_RAW_NONBLOCK_CLOEXEC, NETLINK_SOCK_DIAG);

    private final ByteBuffer buffer = ByteBuffer.allocateDirect(32 << 10).order(ByteOrder.nativeOrder());

    /** Empty if there is no such connection. The result is valid until the next call. */
    public Optional<ByteBuffer> tcpInfo(InetSocketAddress local, InetSocketAddress remote) {
        return ask(INET_DIAG_INFO, local, remote);
    }

    /** The mark on what an IPv4 socket sends, or 0 if there is no such connection. */
    public int dscp(InetSocketAddress local, InetSocketAddress remote) {
        return ask(INET_DIAG_TOS, local, remote)
                .map(tos -> Byte.toUnsignedInt(tos.get(0)) >> ECN_BITS)
                .orElse(0);
    }

    /** Gives each established connection's ends and {@code tcp_info}, which is valid during the call. It takes milliseconds. */
    public void forEachConnection(BiConsumer<Ends, ByteBuffer> visitor) {
        // Each listing walks the kernel's whole table, however empty. Only this older request lists both families in
        // one.
        buffer.clear()
                .putInt(HEADER_BYTES + LIST_REQUEST_BYTES)
                .putShort(TCPDIAG_GETSOCK)
                .putShort((short) (NLM_F_REQUEST | NLM_F_DUMP))
                .putLong(0)
                .put(new byte[] {0, 0, 0, 1 << (INET_DIAG_INFO - 1)})
                .put(new byte[SOCKET_ID_BYTES])
                .putInt(1 << TCP_ESTABLISHED)
                .putInt(0);
        for (long length = send(); length > 0; length = receive()) {
            for (int at = 0; at < length && typeAt(at) == TCPDIAG_GETSOCK; at += aligned(buffer.getInt(at))) {
                Ends ends = new Ends(
                        endAt(at, LOCAL_ADDRESS_OFFSET, LOCAL_PORT_OFFSET),
                        endAt(at, PEER_ADDRESS_OFFSET, PEER_PORT_OFFSET));
                attributeAt(at, INET_DIAG_INFO).ifPresent(info -> visitor.accept(ends, info));
            }
        }
    }

    private Optional<ByteBuffer> ask(short attribute, InetSocketAddress local, InetSocketAddress remote) {
        beginRequest(local.getAddress() instanceof Inet4Address ? AF_INET : AF_INET6, attribute);
        for (InetSocketAddress end : new InetSocketAddress[] {local, remote}) {
            buffer.put((byte) (end.getPort() >> 8)).put((byte) end.getPort());
        }
        for (InetSocketAddress end : new InetSocketAddress[] {local, remote}) {
            byte[] address = end.getAddress().getAddress();
            buffer.put(address).put(new byte[ADDRESS_BYTES - address.length]);
        }
        buffer.putInt(0).putLong(NO_COOKIE);
        // For a connection that has gone, the kernel describes the socket that listens on its port.
        return send() < HEADER_BYTES + MESSAGE_BYTES
                        || typeAt(0) != SOCK_DIAG_BY_FAMILY
                        || buffer.get(HEADER_BYTES + 1) == TCP_LISTEN
                ? Optional.empty()
                : attributeAt(0, attribute);
    }

    /** All but the socket's id. */
    private void beginRequest(int family, short attribute) {
        buffer.clear()
                .putInt(HEADER_BYTES + REQUEST_BYTES)
                .putShort(SOCK_DIAG_BY_FAMILY)
                .putShort(NLM_F_REQUEST)
                .putLong(0)
                .put((byte) family)
                .put(IPPROTO_TCP)
                .put((byte) (1 << (attribute - 1)))
                .put((byte) 0)
                .putInt(ALL_STATES);
    }

    /** Returns the length of the answer's first part, or -1. */
    private long send() {
        return Libc.send(netlink, buffer.flip(), buffer.limit(), 0) < 0 ? -1 : receive();
    }

    private long receive() {
        return Libc.recv(netlink, buffer.clear(), buffer.capacity(), 0);
    }

    /** That of the request, unless the message is an error or the end of a list. */
    private short typeAt(int message) {
        return buffer.getShort(message + Integer.BYTES);
    }

    private InetSocketAddress endAt(int message, int addressOffset, int portOffset) {
        byte family = buffer.get(message + HEADER_BYTES);
        byte[] address = new byte[family == AF_INET ? Integer.BYTES : ADDRESS_BYTES];
        buffer.get(message + HEADER_BYTES + addressOffset, address);
        int portAt = message + HEADER_BYTES + portOffset;
        int port = Byte.toUnsignedInt(buffer.get(portAt)) << 8 | Byte.toUnsignedInt(buffer.get(portAt + 1));
        try {
            return new InetSocketAddress(InetAddress.getByAddress(address), port);
        } catch (UnknownHostException e) {
            throw new IllegalStateException(e);
        }
    }

    private Optional<ByteBuffer> attributeAt(int message, short attribute) {
        int end = message + buffer.getInt(message);
        for (int at = message + HEADER_BYTES + MESSAGE_BYTES; at + ATTRIBUTE_BYTES <= end; ) {
            int bytes = Short.toUnsignedInt(buffer.getShort(at));
            if (buffer.getShort(at + Short.BYTES) == attribute) {
                return Optional.of(buffer.slice(at + ATTRIBUTE_BYTES, bytes - ATTRIBUTE_BYTES));
            }
            at += aligned(bytes);
        }
        return Optional.empty();
    }

    private static int aligned(int bytes) {
        return (bytes + 3) & ~3;
    }
}
