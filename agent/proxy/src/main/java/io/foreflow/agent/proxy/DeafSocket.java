package io.foreflow.agent.proxy;

import static io.foreflow.agent.proxy.Syscalls.SOL_SOCKET;

import com.sun.jna.Memory;
import com.sun.jna.Native;
import io.netty.channel.EventLoop;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * A second socket at a listener's address, which answers nobody. The kernel gives it the clients from chosen addresses, so their
 * {@code connect} waits, and succeeds once this socket has gone.
 *
 * <p>It must never outlast the process that would take it away. So it has no descriptor: all that keeps it open is one thread's
 * call of {@code poll}. The kernel ends that call when the process is paused or killed, even if other threads are stuck on a
 * disk, and in any case when its time is up. What stays on the listener does nothing without this socket.
 */
public final class DeafSocket {
    private static final int SO_DOMAIN = 39;
    private static final int SO_ATTACH_REUSEPORT_CBPF = 51;
    private static final int AF_INET6 = 10;
    private static final int IPPROTO_IP = 0;
    private static final int IP_MINTTL = 21;
    private static final int IPPROTO_IPV6 = 41;
    private static final int IPV6_MINHOPCOUNT = 73;
    /** Most packets set out with fewer hops to live, and a socket drops those that have less than it asks for. */
    private static final int HOPS_MAX = 255;

    private static final int IPPROTO_TCP = 6;
    private static final int TCP_MD5SIG_EXT = 32;

    // Offsets in a tcp_md5sig, which begins with a socket's address.
    private static final int MAPPED_PREFIX = 18;
    private static final int SIGNATURE_FLAGS = 128;
    private static final int KEY_LENGTH = 130;
    private static final int SIGNATURE_BYTES = 216;

    // Classic BPF. Its result is a socket's number at the address, in the order in which they began to listen.
    private static final int LOAD_WORD = 0x20;
    private static final int JUMP_IF_EQUAL = 0x15;
    private static final int RETURN = 0x06;
    private static final int IPV4_SOURCE = -0x100000 + 12;
    private static final int IPV6_SOURCE = -0x100000 + 8;

    static final int SOURCES_MAX = 16;

    /** If the thread takes longer to begin its call, the socket closes at once. */
    private static final long HANDOVER_MILLIS = 20;

    private record Instruction(int code, int skippedUnlessEqual, int operand) {}

    private final Socket listener;
    private final Socket socket;
    /** Read end and write end. Closing the second ends the thread's call. */
    private final FileDescriptor[] pipe;

    private final Set<InetAddress> sources = new HashSet<>();
    private boolean handedOver;

    private DeafSocket(Socket listener, Socket socket) throws IOException {
        this.listener = listener;
        this.socket = socket;
        this.pipe = FileDescriptor.pipe();
    }

    /** It takes no client yet. Close it before the listener. */
    static DeafSocket beside(FileDescriptor listener, Duration limit, EventLoop loop) throws IOException {
        Socket socket = Socket.newSocketStream();
        DeafSocket deaf = null;
        try {
            deaf = new DeafSocket(new Socket(listener.intValue()), socket);
            deaf.listen();
            deaf.startThread(limit, loop);
            return deaf;
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            socket.close();
            if (deaf != null) {
                deaf.release();
            }
            throw new IOException(e);
        }
    }

    /** Tells one from a real listener, in the moment for which it has a descriptor. */
    public static boolean is(FileDescriptor listener) {
        try {
            return new Socket(listener.intValue()).getIntOpt(IPPROTO_IP, IP_MINTTL) == HOPS_MAX;
        } catch (IOException e) {
            return false;
        }
    }

    /** Takes the clients from this address too, and returns whether it does. At first it cannot. */
    synchronized boolean take(InetAddress source) throws IOException {
        if (handedOver && isOpen() && sources.size() < SOURCES_MAX && sources.add(source)) {
            sortClients();
        }
        return isOpen() && sources.contains(source);
    }

    synchronized boolean isOpen() {
        return pipe[1].isOpen();
    }

    synchronized void close() {
        ListeningSockets.close(pipe[1]);
    }

    private void listen() throws IOException {
        int family = socket.getIntOpt(SOL_SOCKET, SO_DOMAIN);
        if (family != listener.getIntOpt(SOL_SOCKET, SO_DOMAIN)) {
            throw new IOException("the supervisor's socket is for another version of IP");
        } else if (family == AF_INET6) {
            socket.setIntOpt(IPPROTO_IPV6, IPV6_MINHOPCOUNT, HOPS_MAX);
        }
        socket.setIntOpt(IPPROTO_IP, IP_MINTTL, HOPS_MAX);
        requireSignatures(family, false);
        if (family == AF_INET6) {
            requireSignatures(family, true);
        }
        socket.setReuseAddress(true);
        socket.setReusePort(true);
        listener.setReusePort(true);
        socket.bind(listener.localAddress());
        socket.listen(1);
        sortClients();
    }

    /**
     * No client signs its packets, so this drops those too that come with the most hops. A filter would need a privilege. The
     * key is for a prefix of no bits. A kernel without signatures refuses it, and the limit on hops then has to do.
     */
    private void requireSignatures(int family, boolean ofMappedAddresses) {
        try (Memory signature = new Memory(SIGNATURE_BYTES)) {
            signature.clear();
            signature.setShort(0, (short) family);
            signature.setShort(MAPPED_PREFIX, (short) (ofMappedAddresses ? -1 : 0));
            signature.setByte(SIGNATURE_FLAGS, (byte) 1);
            signature.setShort(KEY_LENGTH, (short) 1);
            Syscalls.setsockopt(socket.intValue(), IPPROTO_TCP, TCP_MD5SIG_EXT, signature, SIGNATURE_BYTES);
        }
    }

    private void startThread(Duration limit, EventLoop loop) {
        Thread thread = new Thread(
                () -> {
                    try {
                        // Each is a descriptor, and then no events but a hang-up.
                        int[] watched = {socket.intValue(), 0, pipe[0].intValue(), 0};
                        loop.schedule(this::handOver, HANDOVER_MILLIS, TimeUnit.MILLISECONDS);
                        Syscalls.poll(watched, 2, (int) limit.toMillis());
                    } finally {
                        release();
                    }
                },
                "deaf-socket");
        thread.setDaemon(true);
        thread.start();
    }

    /** The number goes to a socket that has hung up, so that a call which begins late, or again after a pause, ends at once. */
    private synchronized Void handOver() throws IOException {
        if (isOpen()) {
            try {
                Socket unconnected = Socket.newSocketStream();
                handedOver = Syscalls.dup2(unconnected.intValue(), socket.intValue()) >= 0;
                unconnected.close();
            } finally {
                if (!handedOver) {
                    close();
                }
            }
        }
        return null;
    }

    private synchronized void release() {
        List.of(socket, pipe[0], pipe[1]).forEach(ListeningSockets::close);
    }

    private void sortClients() throws IOException {
        List<Instruction> program = new ArrayList<>();
        for (InetAddress source : sources) {
            ByteBuffer words = ByteBuffer.wrap(source.getAddress());
            int start = source instanceof Inet4Address ? IPV4_SOURCE : IPV6_SOURCE;
            while (words.hasRemaining()) {
                program.add(new Instruction(LOAD_WORD, 0, start + words.position()));
                int word = words.getInt();
                program.add(new Instruction(JUMP_IF_EQUAL, words.remaining() / Integer.BYTES * 2 + 1, word));
            }
            program.add(new Instruction(RETURN, 0, 1));
        }
        program.add(new Instruction(RETURN, 0, 0));
        attach(program);
    }

    /** In one piece of memory: a sock_fprog, and its instructions. */
    private void attach(List<Instruction> program) throws IOException {
        int headerBytes = 2 * Long.BYTES;
        try (Memory memory = new Memory(headerBytes + (long) Long.BYTES * program.size())) {
            memory.setShort(0, (short) program.size());
            memory.setPointer(Long.BYTES, memory.share(headerBytes));
            ByteBuffer rest = memory.getByteBuffer(headerBytes, memory.size() - headerBytes);
            program.forEach(step -> rest.putShort((short) step.code())
                    .put((byte) 0)
                    .put((byte) step.skippedUnlessEqual())
                    .putInt(step.operand()));
            if (Syscalls.setsockopt(listener.intValue(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, memory, headerBytes)
                    < 0) {
                throw new IOException("cannot sort clients by address: error " + Native.getLastError());
            }
        }
    }
}
