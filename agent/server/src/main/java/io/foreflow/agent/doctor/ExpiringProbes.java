package io.foreflow.agent.doctor;

import com.sun.jna.Memory;
import com.sun.jna.Native;
import io.foreflow.linux.Libc;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Socket;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Sends UDP packets that expire at the second router, as {@code tracepath} does, and needs no root. Unlike pings they have ports,
 * so that a leaf hashes them as it does connections. Java cannot read the router's answer from a socket's error queue.
 */
final class ExpiringProbes implements MarkChecks.Probe, AutoCloseable {
    private static final int HOPS = 2;
    private static final int WAIT_MILLIS = 1100;

    private static final int IP = 0;
    private static final int IP_TTL = 2;
    private static final int IP_RECVERR = 11;
    private static final int IPV6 = 41;
    private static final int IPV6_UNICAST_HOPS = 16;
    private static final int IPV6_RECVERR = 25;
    private static final int MSG_ERRQUEUE = 0x2000;

    // Offsets in a 64-bit msghdr.
    private static final int CONTROL = 32;
    private static final int CONTROL_LENGTH = 40;
    private static final int HEADER_BYTES = 56;

    // Offsets in its control message: a cmsghdr, a sock_extended_err and the address of the router.
    private static final int ORIGIN = 20;
    private static final int TYPE = 21;
    private static final int FAMILY = 32;
    private static final int IP_ADDRESS = 36;
    private static final int IPV6_ADDRESS = 40;
    private static final int MESSAGE_BYTES = 256;

    private static final int AF_INET = 2;
    private static final int FROM_ICMP = 2;
    private static final int ICMP_TIME_EXCEEDED = 11;
    private static final int FROM_ICMPV6 = 3;
    private static final int ICMPV6_TIME_EXCEEDED = 3;

    private final Socket socket;

    ExpiringProbes(String from) throws IOException {
        Epoll.ensureAvailability();
        socket = Socket.newSocketDgram();
        try {
            socket.setIntOpt(IP, IP_TTL, HOPS);
            socket.setIntOpt(IP, IP_RECVERR, 1);
            if (NetUtil.isValidIpV6Address(from)) {
                socket.setIntOpt(IPV6, IPV6_UNICAST_HOPS, HOPS);
                socket.setIntOpt(IPV6, IPV6_RECVERR, 1);
            }
            socket.bind(new InetSocketAddress(from, 0));
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    @Override
    public Optional<String> secondHop(MarkChecks.Flow flow, int dscp) throws IOException {
        while (hasAnswer(0)) {
            takeAnswer();
        }
        socket.setTrafficClass(dscp << 2);
        socket.sendTo(ByteBuffer.allocateDirect(1), 0, 1, InetAddress.getByName(flow.to()), flow.port());
        return hasAnswer(WAIT_MILLIS) ? takeAnswer() : Optional.empty();
    }

    /** A pollfd that asks for no event is told of errors. */
    private boolean hasAnswer(int waitMillis) {
        return Libc.poll(new int[] {socket.intValue(), 0}, 1, waitMillis) > 0;
    }

    private Optional<String> takeAnswer() throws IOException {
        try (Memory header = new Memory(HEADER_BYTES);
                Memory message = new Memory(MESSAGE_BYTES)) {
            header.clear();
            message.clear();
            header.setPointer(CONTROL, message);
            header.setLong(CONTROL_LENGTH, MESSAGE_BYTES);
            if (Libc.recvmsg(socket.intValue(), header, MSG_ERRQUEUE) < 0) {
                throw new IOException("a router's answer could not be read, with error " + Native.getLastError());
            }
            int origin = message.getByte(ORIGIN);
            int type = message.getByte(TYPE);
            if (!(origin == FROM_ICMP && type == ICMP_TIME_EXCEEDED)
                    && !(origin == FROM_ICMPV6 && type == ICMPV6_TIME_EXCEEDED)) {
                return Optional.empty();
            }
            byte[] router = message.getShort(FAMILY) == AF_INET
                    ? message.getByteArray(IP_ADDRESS, 4)
                    : message.getByteArray(IPV6_ADDRESS, 16);
            return Optional.of(NetUtil.toAddressString(InetAddress.getByAddress(router)));
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
