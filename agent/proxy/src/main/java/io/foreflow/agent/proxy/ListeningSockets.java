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
import java.util.Optional;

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
        InetSocketAddress resolved = ListenException.resolve(address);
        Epoll.ensureAvailability();
        Socket socket = Socket.newSocketStream();
        try {
            socket.setReuseAddress(true);
            socket.bind(resolved);
            socket.listen(NetUtil.SOMAXCONN);
            return socket;
        } catch (IOException e) {
            close(socket);
            throw ListenException.of(address, e);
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
