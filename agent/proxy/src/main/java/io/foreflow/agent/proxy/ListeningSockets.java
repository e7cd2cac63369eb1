package io.foreflow.agent.proxy;

import io.foreflow.common.net.ListenException;
import io.foreflow.common.settings.Address;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Where a gateway's listening sockets come from. They may belong to another process, and so outlive this one. */
public interface ListeningSockets {
    ListeningSockets OWN = ListeningSockets::bind;

    /** Returns a socket that listens already, for the caller to close. It may block. */
    FileDescriptor open(Address address);

    /** Whether another process keeps them open when this one ends. */
    default boolean areHeldElsewhere() {
        return false;
    }

    /** Where connections outlive this process, if anywhere. It may block. */
    default Optional<Vault> vault() {
        return Optional.empty();
    }

    /** The kernel queues this socket's clients until some process accepts them. */
    static FileDescriptor bind(Address address) {
        return bindAround(address, List.of());
    }

    /** Binds a wildcard though these sockets have its port at single addresses, whose clients they keep. */
    static FileDescriptor bindAround(Address address, List<FileDescriptor> narrower) {
        InetSocketAddress resolved = ListenException.resolve(address);
        Epoll.ensureAvailability();
        Socket socket = Socket.newSocketStream();
        try {
            socket.setReuseAddress(true);
            List<FileDescriptor> sharing = narrower.isEmpty()
                    ? narrower
                    : Stream.concat(narrower.stream(), Stream.of(socket)).toList();
            try {
                sharePort(sharing, true);
                socket.bind(resolved);
                socket.listen(NetUtil.SOMAXCONN);
            } finally {
                sharePort(sharing, false);
            }
            return socket;
        } catch (IOException e) {
            close(socket);
            throw ListenException.of(address, e);
        }
    }

    private static void sharePort(List<FileDescriptor> sockets, boolean shared) throws IOException {
        for (FileDescriptor socket : sockets) {
            new Socket(socket.intValue()).setReusePort(shared);
        }
    }

    /** Closes this process's hold on a socket, which goes on listening while another has one. */
    static void close(FileDescriptor socket) {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
