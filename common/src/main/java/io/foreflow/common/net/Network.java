package io.foreflow.common.net;

import io.foreflow.common.BadInputException;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.settings.Address;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.Gate;
import io.foreflow.common.tls.Tls;
import io.foreflow.common.tls.TlsFiles;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ImmediateExecutor;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketAddress;
import java.net.SocketException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Opens Foreflow's own connections: in the clear on loopback, and with mutual TLS anywhere else. */
public final class Network {
    /** Loopback only. */
    public static final Network PLAIN = new Network(Optional.empty(), false);

    private static final int CONNECT_TIMEOUT_MILLIS = 1000;

    /** Half of the second that a failover may take. The kernel would repeat a lost first packet only after a whole one. */
    private static final int REDIAL_TIMEOUT_MILLIS = 500;

    private static final AttributeKey<Boolean> BELIEVED = AttributeKey.valueOf("believed");

    private final Optional<Tls> tls;
    private final boolean believing;
    /** So that reconnecting from an event loop looks nothing up. */
    private final Set<String> loopbackHosts = ConcurrentHashMap.newKeySet();

    /** A name may have several addresses, of which only some answer. These have failed at their first. */
    private final Set<Address> doubted = ConcurrentHashMap.newKeySet();

    private Network(Optional<Tls> tls, boolean believing) {
        this.tls = tls;
        this.believing = believing;
    }

    /** A renewed certificate must have the name of the first. */
    public static Network of(Optional<TlsFiles> files) {
        return new Network(files.map(Tls::of), false);
    }

    /**
     * A renewed certificate must be this node's, even if the first was not. Shut-outs and dropped authorities outlast a
     * restart, by a record beside the key.
     */
    public static Network of(Optional<TlsFiles> files, NodeId node) {
        return of(files, node, Optional.empty());
    }

    /** The same for a node with a directory of its own, which then holds the record. */
    public static Network of(Optional<TlsFiles> files, NodeId node, Optional<Path> directory) {
        return new Network(files.map(present -> Tls.of(present, node, directory)), false);
    }

    public static Network of(Tls tls) {
        return new Network(Optional.of(tls), false);
    }

    /**
     * For a process that talks to a throwaway server of its own, to have the code of TLS compiled. Like {@link #PLAIN}, it
     * keeps to loopback and believes whatever name the other end gives.
     */
    public Network forWarmUp() {
        return new Network(tls, true);
    }

    /** With the operator's certificate from a directory that {@code foreflow certs} wrote, or without TLS. */
    public static Network asOperator(Optional<Path> certificates) {
        return of(certificates.map(directory -> TlsFiles.in(directory, NodeId.OPERATOR.toString())));
    }

    /** Daemon threads, named for what they serve. */
    public static EventLoopGroup eventLoops(String name, int threads) {
        return new MultiThreadIoEventLoopGroup(
                threads, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }

    /** One daemon thread that spends no CPU on waiting. In the last half millisecond before a timer it hears nothing. */
    public static EventLoop dataLoop(String name) {
        return new SleepingLoop(null, new ThreadPerTaskExecutor(new DefaultThreadFactory(name, true)), () -> 0);
    }

    /** One daemon thread on Linux's own calls, which can also serve Unix sockets. */
    public static EventLoop nativeLoop(String name) {
        return new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory(name, true), EpollIoHandler.newFactory())
                .next();
    }

    /** Blocks until the loops have closed their channels and ended, so never call it on one of them. */
    public static void stop(EventLoopGroup loops) {
        // With no quiet period at all, a busy loop can end without closing its channels.
        loops.shutdownGracefully(20, 1000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
    }

    /** A client with no TLS and no limit on its address. */
    public static Bootstrap client(EventLoopGroup loops) {
        return new Bootstrap()
                .group(loops)
                .channel(isNative(loops) ? EpollSocketChannel.class : NioSocketChannel.class)
                .resolver(BackgroundResolver.FIRST)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
    }

    /** Whether this machine has the address. */
    public static boolean isOwn(InetAddress address) {
        try {
            return address.isAnyLocalAddress()
                    || address.isLoopbackAddress()
                    || NetworkInterface.getByInetAddress(address) != null;
        } catch (SocketException e) {
            return false;
        }
    }

    /** A server with no TLS and no limit on its address. */
    public static ServerBootstrap server(EventLoopGroup loops) {
        return new ServerBootstrap()
                .group(loops)
                .channel(isNative(loops) ? EpollServerSocketChannel.class : NioServerSocketChannel.class);
    }

    private static boolean isNative(EventLoopGroup loops) {
        return loops instanceof IoEventLoopGroup group && group.isCompatible(EpollIoHandle.class);
    }

    /** Blocks until bound, so never call it on an event loop. */
    public static Channel bind(ServerBootstrap server, Address address) {
        ChannelFuture bound = server.bind(ListenException.resolve(address)).awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw ListenException.of(address, bound.cause());
        }
        return bound.channel();
    }

    public static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                setUp.accept(channel);
            }
        };
    }

    /** Blocks until bound. {@code setUp} adds each accepted connection's handlers, which see only decrypted bytes. */
    public Channel listen(EventLoopGroup loops, Address address, Consumer<Channel> setUp) {
        return listen(server(loops), address, setUp);
    }

    /** The same, for a server with options of its own. */
    public Channel listen(ServerBootstrap server, Address address, Consumer<Channel> setUp) {
        requireAllowed(address);
        return bind(
                server.childHandler(initializer(channel -> {
                    secure(channel, true, ImmediateExecutor.INSTANCE, Gate.Door.VISIT, List.of());
                    setUp.accept(channel);
                })),
                address);
    }

    public ChannelFuture connect(EventLoopGroup loops, Address address, Consumer<Channel> setUp) {
        requireAllowed(address);
        return connectUnsecured(loops, address, channel -> {
            secure(channel, false);
            setUp.accept(channel);
        });
    }

    /**
     * For a connection that only carries others, each of which is {@link #secure secured} by itself. However the attempt
     * fails, the future's channel closes.
     */
    public ChannelFuture connectUnsecured(EventLoopGroup loops, Address address, Consumer<Channel> setUp) {
        return withChannelThatCloses(client(loops)
                        .resolver(doubted.contains(address) ? BackgroundResolver.ANY : BackgroundResolver.FIRST)
                        .handler(initializer(setUp))
                        .connect(address.host(), address.port()))
                .addListener(connected -> {
                    if (!connected.isSuccess()) {
                        doubted.add(address);
                    }
                });
    }

    /** Call while setting up a connection that is dialled until it is made, so that the end of a cut is soon found. */
    public static void giveUpSoon(Channel connecting) {
        giveUpSoon(connecting, Duration.ZERO);
    }

    /** The same, for a connection that is of use even if a round trip takes as long as {@code roundTripMax}. */
    public static void giveUpSoon(Channel connecting, Duration roundTripMax) {
        long millis = Math.max(REDIAL_TIMEOUT_MILLIS, Math.min(CONNECT_TIMEOUT_MILLIS, roundTripMax.toMillis()));
        connecting.config().setConnectTimeoutMillis((int) millis);
    }

    /**
     * Looks up the address that an open connection was dialled by, and tells its loop whether that now leads only to other
     * machines. A name that cannot be looked up has not left.
     */
    public static void whetherNameHasLeft(Channel channel, Address dialled, Consumer<Boolean> answer) {
        SocketAddress connected = channel.remoteAddress();
        Future<List<InetSocketAddress>> lookUp = lookUp(channel.eventLoop(), dialled);
        lookUp.addListener(done -> answer.accept(done.isSuccess()
                && lookUp.getNow().stream()
                        .noneMatch(found ->
                                found.equals(connected) || found.getAddress().isAnyLocalAddress())));
    }

    /**
     * Tells the loop whether a name leads to an IP address, and to no other of that version of IP. One that cannot be looked
     * up does not.
     */
    public static void whetherNameLeadsTo(EventLoop loop, Address name, Address numeric, Consumer<Boolean> answer) {
        InetSocketAddress wanted = numeric.resolve();
        Future<List<InetSocketAddress>> lookUp = lookUp(loop, name);
        lookUp.addListener(done -> answer.accept(done.isSuccess()
                && lookUp.getNow().contains(wanted)
                && lookUp.getNow().stream()
                        .filter(found -> wanted.getAddress().getClass().isInstance(found.getAddress()))
                        .allMatch(wanted::equals)));
    }

    /** Whether the host is an IP address, which needs no look-up. */
    public static boolean isNumeric(String host) {
        return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    }

    private static Future<List<InetSocketAddress>> lookUp(EventLoop loop, Address address) {
        return BackgroundResolver.FIRST
                .getResolver(loop)
                .resolveAll(InetSocketAddress.createUnresolved(address.host(), address.port()));
    }

    /**
     * If the socket cannot even be made, as when descriptors have run out, Netty gives a stand-in that never closes and
     * throws when it is used. Whoever dials again on a close would wait for ever.
     */
    static ChannelFuture withChannelThatCloses(ChannelFuture connecting) {
        if (connecting.cause() == null || connecting.channel() instanceof SocketChannel) {
            return connecting;
        }
        Channel closed = new EmbeddedChannel();
        closed.close();
        return closed.newFailedFuture(connecting.cause());
    }

    /** Adds TLS to the end of a pipeline, if there are certificates. */
    public void secure(Channel channel, boolean asServer) {
        secure(channel, asServer, ImmediateExecutor.INSTANCE);
    }

    /** The same, with the handshake's computing done by {@code handshakes}. */
    public void secure(Channel channel, boolean asServer, Executor handshakes) {
        secure(channel, asServer, handshakes, Gate.Door.SESSION, List.of());
    }

    /** The same, for any door, and for peers of further authorities too. */
    public void secure(
            Channel channel, boolean asServer, Executor handshakes, Gate.Door door, List<X509Certificate> alsoTrusted) {
        channel.attr(BELIEVED).set(believing);
        tls.ifPresent(present -> present.secure(channel, asServer, handshakes, door, alsoTrusted));
    }

    /** Those in use now. Empty without TLS. */
    public Optional<Certificates> certificates() {
        return tls.map(Tls::certificates);
    }

    /** Takes the place of the last gate, for open connections too. */
    public void guardBy(Gate gate) {
        tls.ifPresent(present -> present.guardBy(gate));
    }

    /** Takes up for good the shut-outs and dropped authorities that {@link #findTrustBeyond} gave on any node. It blocks. */
    public void learnTrust(String shared) {
        tls.ifPresent(present -> present.learnTrust(shared));
    }

    /** The shared shut-outs and dropped authorities together with this node's, if it knows of more. */
    public Optional<String> findTrustBeyond(String shared) {
        return tls.flatMap(present -> present.findTrustBeyond(shared));
    }

    /** Whether Foreflow's own connections may use an address: any with certificates, and otherwise only loopback. */
    public boolean allows(Address address) {
        boolean anywhere = tls.isPresent() && !believing;
        if (!anywhere && !loopbackHosts.contains(address.host()) && address.isLoopback()) {
            loopbackHosts.add(address.host());
        }
        return anywhere || loopbackHosts.contains(address.host());
    }

    /** Refuses an address beyond loopback unless there are certificates. */
    public void requireAllowed(Address address) {
        if (!allows(address)) {
            throw new BadInputException(address + " is not a loopback address, so it needs mutual TLS: "
                    + "make certificates with 'foreflow certs' and add the 'tls' section");
        }
    }

    /**
     * Whether the other end may speak as a node. Both ends ask, once the first bytes have arrived. Without TLS the
     * other end is a process on this machine, and is believed.
     */
    public static boolean isFrom(Channel channel, NodeId node) {
        return channel.pipeline().get(SslHandler.class) == null
                || Boolean.TRUE.equals(channel.attr(BELIEVED).get())
                || certified(channel).equals(Optional.of(node));
    }

    /** The node that the other end's certificate names, if there is one. */
    public static Optional<NodeId> certified(Channel channel) {
        return certificateOf(channel).flatMap(Certificates::nodeOf);
    }

    /** The other end's. */
    public static Optional<X509Certificate> certificateOf(Channel channel) {
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        if (handler == null) {
            return Optional.empty();
        }
        try {
            return Optional.of(Tls.peerOf(handler.engine().getSession()).get(0));
        } catch (SSLPeerUnverifiedException e) {
            return Optional.empty();
        }
    }

    /** When this node's certificate ends, in seconds since 1970, or 0 without TLS. */
    public long certificateExpiry() {
        return tls.map(present -> present.expiry().getEpochSecond()).orElse(0L);
    }
}
