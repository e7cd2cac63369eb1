package io.foreflow.agent.server;

import com.sun.jna.Memory;
import com.sun.jna.Pointer;
import io.foreflow.common.net.ListenException;
import io.foreflow.common.net.Network;
import io.foreflow.common.net.TcpSocket;
import io.foreflow.common.settings.Address;
import io.foreflow.linux.ProcessState;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.channel.unix.UnixChannelOption;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Listens on a port that killed agents may still hold, as they do while a hung disk keeps one of their threads. Linux lets
 * one user's processes share a port, and lets the newest claim all of its connections.
 */
final class LeftPort {
    private static final int SOL_SOCKET = 1;
    private static final int SO_ATTACH_REUSEPORT_CBPF = 51;
    private static final int SOCK_FPROG_BYTES = 16;
    private static final short BPF_RET_K = 6;
    private static final RawUnixChannelOption CHOOSER = new RawUnixChannelOption(
            "SO_ATTACH_REUSEPORT_CBPF", SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, SOCK_FPROG_BYTES);

    private LeftPort() {}

    /** It listens until {@code loop} ends. Throws if a process that runs has the port. */
    static Channel listen(Address address, EventLoopGroup loop, Function<ServerBootstrap, Channel> bind) {
        try {
            Channel alone = bind.apply(Network.server(loop));
            // Only now, or it could itself have been bound beside an agent that runs.
            alone.config().setOption(NioChannelOption.of(StandardSocketOptions.SO_REUSEPORT), true);
            return alone;
        } catch (ListenException taken) {
            int dead = countDeadListeners(address.port());
            if (dead == 0) {
                throw taken;
            }
            return listenBeside(dead, loop, bind);
        }
    }

    /** Of an address at which nothing else listens. */
    private static int countDeadListeners(int port) {
        Set<Long> left = ProcessState.socketsOfZombies();
        return TcpSocket.listening().stream()
                .filter(socket -> socket.local().getPort() == port)
                .collect(Collectors.groupingBy(
                        TcpSocket::local, Collectors.mapping(TcpSocket::inode, Collectors.toList())))
                .values()
                .stream()
                .filter(left::containsAll)
                .mapToInt(List::size)
                .max()
                .orElse(0);
    }

    private static Channel listenBeside(int dead, EventLoopGroup owner, Function<ServerBootstrap, Channel> bind) {
        EventLoop loop = Network.nativeLoop("status");
        // The program's one instruction returns this socket's place among those that share the port.
        try (Memory program = new Memory(Long.BYTES)) {
            Channel channel = bind.apply(Network.server(loop).option(UnixChannelOption.SO_REUSEPORT, true));
            program.clear();
            program.setShort(0, BPF_RET_K);
            program.setInt(Integer.BYTES, dead);
            ByteBuffer lengthAndPlace = ByteBuffer.allocateDirect(SOCK_FPROG_BYTES)
                    .order(ByteOrder.nativeOrder())
                    .putShort(0, (short) 1)
                    .putLong(Long.BYTES, Pointer.nativeValue(program));
            channel.config().setOption(CHOOSER, lengthAndPlace);
            owner.terminationFuture().addListener(ended -> loop.shutdownGracefully());
            return channel;
        } catch (RuntimeException e) {
            Network.stop(loop);
            throw e;
        }
    }
}
