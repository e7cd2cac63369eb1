package io.foreflow.agent.proxy;

import io.foreflow.agent.proxy.GatewayConfig.Service;
import io.foreflow.common.net.Network;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a gateway's clients to the servers on its host. The gateway's loop owns it. */
final class Services {
    private static final Logger LOG = LoggerFactory.getLogger(Services.class);

    private record Server(InetSocketAddress address, boolean shuffle) {}

    private final Map<Integer, Server> serversByPort = new HashMap<>();
    private final Map<Integer, LoginBarrier> barriersByPort = new HashMap<>();
    private final int host;
    private final Sockets sockets;
    private final Gateway.Interceptor interceptor;
    private final Consumer<Relay> run;
    private Optional<KeptConnections> kept = Optional.empty();
    private int awaitingServer;
    private final Set<Server> refusing = new HashSet<>();

    Services(List<Service> services, int host, Sockets sockets, Gateway.Interceptor interceptor, Consumer<Relay> run) {
        for (Service service : services) {
            serversByPort.put(service.port(), new Server(service.server().resolve(), service.shuffle()));
        }
        this.host = host;
        this.sockets = sockets;
        this.interceptor = interceptor;
        this.run = run;
    }

    /** Carries on the connections in the vault, and keeps new ones there. */
    void keepIn(Vault vault) {
        kept = KeptConnections.resume(vault, sockets, port -> Optional.ofNullable(serversByPort.get(port))
                .map(server -> new Keeping(server, port)));
    }

    /** The socket must stay open until {@link #leave}. */
    void listensAt(int port, FileDescriptor listener) {
        Server target = Objects.requireNonNull(serversByPort.get(port));
        kept.ifPresent(connections -> {
            var barrier = new LoginBarrier(port, listener, target.address(), connections.barredAddresses(), sockets);
            barriersByPort.put(port, barrier);
            barrier.resume();
        });
    }

    /**
     * Takes a client that has just been accepted, if it is on this host and can be made to outlive this process. One that
     * connects to an interface's second address comes from its first, which the topology need not know.
     */
    boolean keeps(EpollSocketChannel client, int clientHost, int port) {
        InetAddress from = client.remoteAddress().getAddress();
        Server target = serversByPort.get(port);
        return kept.isPresent()
                && target != null
                && target.shuffle()
                && (clientHost == host
                        || from.equals(client.localAddress().getAddress())
                        || (clientHost == Gateway.UNKNOWN_HOST && Network.isOwnSource(from)))
                && kept.get().keep(client.fd(), port);
    }

    MarkableSocket.Copies markedCopies() {
        return kept.map(KeptConnections::markedCopies).orElse(MarkableSocket.Copies.NONE);
    }

    /** Whether the last attempt to connect to this port's server failed. */
    boolean isDown(int port) {
        return refusing.contains(serversByPort.get(port));
    }

    void serve(Duplex client, int clientHost, int port) {
        Server target = serversByPort.get(port);
        if (target == null) {
            LOG.warn("Host {} asked for port {}, which is not among the services", clientHost, port);
            client.abort();
            return;
        }
        awaitingServer++;
        sockets.connectToServer(target.address(), connecting -> {
            awaitingServer--;
            if (!connecting.isSuccess()) {
                refuse(client, target, connecting.cause());
                return;
            }
            refusing.remove(target);
            if (target.shuffle()) {
                client.closePlainlyIfFramed();
                run.accept(interceptor.serving(client, clientHost, sockets.on(connecting.channel())));
            } else {
                run.accept(new Relay(client, sockets.on(connecting.channel())));
            }
        });
    }

    /** How many clients have no connection to their server yet. */
    int awaitingServer() {
        return awaitingServer;
    }

    /** Leaves the kept connections to the next process. */
    void leave() {
        barriersByPort.values().forEach(LoginBarrier::leave);
        barriersByPort.clear();
        kept.ifPresent(KeptConnections::leave);
        kept = Optional.empty();
    }

    private void refuse(Duplex client, Server target, Throwable cause) {
        refusing.add(target);
        LOG.warn("A client is refused, because its server is down: {}", cause.toString());
        Refusal.of(client, sockets.loop());
    }

    private final class Keeping implements KeptConnection.Owner {
        private final Server target;
        private final int port;

        Keeping(Server target, int port) {
            this.port = port;
            this.target = target;
        }

        @Override
        public InetSocketAddress server() {
            return target.address();
        }

        @Override
        public void loginWaits(InetAddress client) {
            Optional.ofNullable(barriersByPort.get(port)).ifPresent(barrier -> barrier.raiseFor(client));
        }

        @Override
        public void connected(Duplex client, Duplex server, boolean fromStart) {
            refusing.remove(target);
            run.accept(fromStart ? interceptor.serving(client, host, server) : new Relay(client, server));
        }

        @Override
        public void serverIsDown(Duplex client, Throwable cause) {
            refuse(client, target, cause);
        }
    }
}
