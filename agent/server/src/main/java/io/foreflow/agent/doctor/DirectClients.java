package io.foreflow.agent.doctor;

import io.foreflow.common.net.Network;
import io.foreflow.common.net.TcpSocket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds a server's clients other than Foreflow's own processes, from Linux's tables of sockets. */
final class DirectClients {
    private static final Logger LOG = LoggerFactory.getLogger(DirectClients.class);

    private DirectClients() {}

    static List<InetAddress> of(int serverPort) {
        // Only a connection that is there both before and after the look at processes can be judged by it.
        List<TcpSocket> connections = TcpSocket.established();
        Set<String> agents = agentsSockets();
        connections.retainAll(new HashSet<>(TcpSocket.established()));
        return among(connections, serverPort, agents);
    }

    /** The tables may repeat a row, or lack one end of a connection within this machine. */
    static List<InetAddress> among(List<TcpSocket> connections, int serverPort, Set<String> agents) {
        Map<InetSocketAddress, TcpSocket> fromHere = new HashMap<>();
        connections.stream()
                .filter(connection -> connection.remote().getPort() == serverPort)
                .forEach(connection -> fromHere.put(connection.local(), connection));
        return connections.stream()
                .filter(connection -> connection.local().getPort() == serverPort)
                .distinct()
                .filter(connection -> {
                    TcpSocket client = fromHere.get(connection.remote());
                    return client == null
                            ? !isWithinThisMachine(connection)
                            : !agents.contains("socket:[" + client.inode() + "]");
                })
                .map(connection -> connection.remote().getAddress())
                .toList();
    }

    private static boolean isWithinThisMachine(TcpSocket connection) {
        InetAddress remote = connection.remote().getAddress();
        return remote.equals(connection.local().getAddress()) || Network.isOwnSource(remote);
    }

    private static Set<String> agentsSockets() {
        Set<String> sockets = new HashSet<>();
        ProcessHandle.allProcesses()
                .map(process -> Path.of("/proc/" + process.pid()))
                .forEach(process -> {
                    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(process.resolve("fd"))) {
                        String command = Files.readString(process.resolve("cmdline"), StandardCharsets.ISO_8859_1);
                        if (command.contains("io.foreflow.cli.Main")) {
                            descriptors.forEach(descriptor -> sockets.add(targetOf(descriptor)));
                        }
                    } catch (IOException | DirectoryIteratorException e) {
                        LOG.debug("{} has ended, or is another user's: {}", process, e.toString());
                    }
                });
        return sockets;
    }

    private static String targetOf(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString();
        } catch (IOException closed) {
            return "";
        }
    }
}
