package io.foreflow.lab.shim;

import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.Field;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Stands for an emulated host's kernel inside a shuffle server. Netty calls these methods in place of the JDK's, so the
 * server and its hook meet a disk as they would a real one: as a {@code sendfile} that takes time.
 */
public final class Shim {
    private static final String ADDRESS = "foreflow.shim.address";
    private static final String DISKS_PORT = "foreflow.shim.disksPort";
    private static final String SEND_BUFFER = "foreflow.shim.sendBuffer";

    private static final DiskClient DISKS = new DiskClient(Integer.getInteger(DISKS_PORT, 0));
    private static final Map<FileChannel, PacedSend> SENDS = new ConcurrentHashMap<>();

    private Shim() {}

    /** The JVM options that load it into a server of the host that has this address. A buffer of 0 is left to the kernel. */
    public static List<String> options(Path jar, String address, int disksPort, long sendBufferBytes) {
        return List.of(
                "-javaagent:" + jar,
                "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                "-D" + ADDRESS + "=" + address,
                "-D" + DISKS_PORT + "=" + disksPort,
                "-D" + SEND_BUFFER + "=" + sendBufferBytes);
    }

    public static void premain(@Nullable String unused, Instrumentation jvm) {
        jvm.addTransformer(new NettyCalls());
    }

    /** Shuffle servers listen on all of their machine's addresses, and an emulated host has one. */
    public static ServerSocketChannel bind(ServerSocketChannel listener, SocketAddress at, int backlog)
            throws IOException {
        InetSocketAddress asked = (InetSocketAddress) at;
        return listener.bind(
                asked.getAddress().isAnyLocalAddress()
                        ? new InetSocketAddress(System.getProperty(ADDRESS), asked.getPort())
                        : asked,
                backlog);
    }

    public static @Nullable SocketChannel accept(ServerSocketChannel listener) throws IOException {
        SocketChannel socket = listener.accept();
        int bufferBytes = Integer.getInteger(SEND_BUFFER, 0);
        return socket == null || bufferBytes == 0
                ? socket
                : socket.setOption(StandardSocketOptions.SO_SNDBUF, bufferBytes);
    }

    /** Netty opens a file for each block, and each time asks for all that is left of the block. */
    public static long transferTo(FileChannel file, long position, long count, WritableByteChannel target)
            throws IOException {
        return SENDS.computeIfAbsent(file, opened -> new PacedSend(DISKS, pathOf(opened), opened))
                .transferTo(position, count, target);
    }

    public static void close(FileChannel file) throws IOException {
        PacedSend send = SENDS.remove(file);
        if (send != null) {
            send.close();
        }
        file.close();
    }

    private static String pathOf(FileChannel file) {
        try {
            Field path = file.getClass().getDeclaredField("path");
            path.setAccessible(true);
            return (String) path.get(file);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JDK's file channels do not know their paths", e);
        }
    }
}
