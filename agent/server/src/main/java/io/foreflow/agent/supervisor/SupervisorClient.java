package io.foreflow.agent.supervisor;

import io.foreflow.agent.proxy.GatewayConfig;
import io.foreflow.agent.proxy.ListeningSockets;
import io.foreflow.agent.proxy.Vault;
import io.foreflow.agent.server.HostSettings;
import io.foreflow.agent.supervisor.SupervisorSocket.Request;
import io.foreflow.common.net.ListenException;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.SettingsWriter;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.unix.DomainSocketReadMode;
import io.netty.channel.unix.FileDescriptor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A worker's end of the {@link SupervisorSocket}. Each call blocks. If no supervisor answers there, every answer is empty. */
final class SupervisorClient implements ListeningSockets {
    static final String SOCKET_VARIABLE = "FOREFLOW_SUPERVISOR_SOCKET";

    /** A supervisor may be paused. */
    private static final long ANSWER_SECONDS = 5;

    private static final long FRONT_PAUSE_MIN_MILLIS = 10;
    private static final long FRONT_PAUSE_MAX_MILLIS = 1000;

    private final Optional<String> name = Optional.ofNullable(System.getenv(SOCKET_VARIABLE));
    private final EventLoop loop = Network.nativeLoop("supervisor-client");
    private final List<FileDescriptor> borrowed = new CopyOnWriteArrayList<>();
    /** What this process falls back on without a supervisor. */
    private final HeldSockets held = new HeldSockets(false);

    /** Copies of the sockets that the supervisor serves itself, so that they outlive it. */
    private final HeldSockets fronts = new HeldSockets(false);

    private record Question(Request request, String argument, DomainSocketReadMode mode) {}

    /** Guarded by itself, as is {@link #postponing}. */
    private final Set<Question> postponed = new LinkedHashSet<>();

    private boolean postponing;

    @Override
    public FileDescriptor open(Address address) {
        held.makeWayFor(address);
        Optional<FileDescriptor> lent =
                borrow(Request.LISTEN, address.toString()).stream().findFirst();
        lent.ifPresent(borrowed::add);
        // Binding fails as the supervisor's attempt did, and names the cause.
        return lent.orElseGet(() -> held.open(address));
    }

    @Override
    public boolean areHeldElsewhere() {
        return name.isPresent();
    }

    /** If the supervisor has just gone, the copy that came with its own sockets will do. */
    @Override
    public Optional<Vault> vault() {
        borrowed.addAll(borrow(Request.VAULT, ""));
        return borrowed.stream()
                .filter(Vault::is)
                .reduce((earlier, later) -> later)
                .map(Vault::new);
    }

    /** Holds the ports from now on, so that they outlive the supervisor. If that holds none, they are closed until this binds them. */
    void holdPorts(Path settingsFile, GatewayConfig gateway) {
        copyOwnSockets(borrowed::add);
        borrow(Request.WORKERS_SOCKETS, "").forEach(held::inherit);
        if (name.isEmpty()) {
            Handover handover = new Handover(settingsFile, gateway);
            handover.takeFromSpare(held::inherit);
            handover.close();
            held.reserve(gateway.addresses());
        }
    }

    /** Blocks until this process has the front's socket too. The supervisor opens a new one only once an agent serves. */
    void holdFront(Address front) {
        for (long millis = FRONT_PAUSE_MIN_MILLIS;
                !fronts.has(front);
                millis = Math.min(2 * millis, FRONT_PAUSE_MAX_MILLIS)) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
            copyOwnSockets(ListeningSockets::close);
        }
    }

    /** Whether the supervisor has a front that keeps the address from being bound. It asks nobody. */
    boolean hasFrontAgainst(Address address) {
        return fronts.excludes(address);
    }

    /** Once every address has been opened. The last agent's port may now be the front, which must outlive the supervisor too. */
    void releaseUnused(GatewayConfig gateway) {
        gateway.proxy().flatMap(GatewayConfig.Proxy::front).ifPresent(held::keep);
        held.workerServes();
    }

    /** Every listening socket that this process has for the host's traffic, and the vault. */
    List<FileDescriptor> sockets() {
        return Stream.of(borrowed, fronts.forWorkers(), held.forWorkers())
                .flatMap(List::stream)
                .toList();
    }

    /** Only the worker that serves has the status port, so that the port tells which one that is. */
    void releaseStatusPort(Address status) {
        held.release(status.port());
    }

    /** Throws what {@link #open} would, and disturbs no socket. The worker that serves may have some ports. */
    void checkAvailable(Address address, Set<Integer> workersPorts) {
        int port = address.port();
        InetSocketAddress resolved = ListenException.resolve(address);
        try (Socket trial = new Socket()) {
            trial.setReuseAddress(true);
            trial.bind(
                    workersPorts.contains(port) || held.hasPort(port) || supervisorHolds(port)
                            ? new InetSocketAddress(resolved.getAddress(), 0)
                            : resolved);
        } catch (IOException e) {
            throw ListenException.of(address, e);
        }
    }

    Optional<SettingsText> lastSettings() {
        return askForText(Request.LAST_SETTINGS, "").map(SettingsText::new);
    }

    /** Whether the supervisor has a front at just that address, and would leave its clients to an agent that listens there. */
    boolean yieldsFront(Address address) {
        return askForText(Request.YIELDS_FRONT, address.toString()).isPresent();
    }

    String whyCalledOff() {
        return askForText(Request.WHY_CALLED_OFF, "").orElse("its successor cannot serve; see the supervisor's log");
    }

    void worked(HostSettings settings) {
        ask(Request.WORKED, SettingsWriter.toYaml(settings));
    }

    void refused(String reason) {
        ask(Request.REFUSED, reason);
    }

    /** Until {@link #sendPostponed}, every answer is empty and comes at once. */
    void postponeRequests() {
        synchronized (postponed) {
            postponing = true;
        }
    }

    /** So that the supervisor learns what this process uses. That has the sockets already. */
    void sendPostponed() {
        synchronized (postponed) {
            postponing = false;
            postponed.stream()
                    .flatMap(question -> ask(question.request, question.argument, question.mode).stream())
                    .filter(FileDescriptor.class::isInstance)
                    .map(FileDescriptor.class::cast)
                    .forEach(ListeningSockets::close);
            postponed.clear();
        }
    }

    private void copyOwnSockets(Consumer<FileDescriptor> vault) {
        for (FileDescriptor socket : borrow(Request.OWN_SOCKETS, "")) {
            if (Vault.is(socket)) {
                vault.accept(socket);
            } else {
                fronts.inherit(socket);
            }
        }
    }

    /** It may have been paused when it was first asked for its sockets. */
    private boolean supervisorHolds(int port) {
        try (HeldSockets copies = new HeldSockets(false)) {
            borrow(Request.WORKERS_SOCKETS, "").forEach(copies::inherit);
            return copies.hasPort(port);
        }
    }

    private Optional<String> askForText(Request request, String argument) {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        ask(request, argument).forEach(piece -> text.writeBytes((byte[]) piece));
        return Optional.of(text.toString(StandardCharsets.UTF_8)).filter(answer -> !answer.isEmpty());
    }

    private List<FileDescriptor> borrow(Request request, String argument) {
        return ask(request, argument, DomainSocketReadMode.FILE_DESCRIPTORS).stream()
                .map(FileDescriptor.class::cast)
                .toList();
    }

    private List<Object> ask(Request request, String argument) {
        return ask(request, argument, DomainSocketReadMode.BYTES);
    }

    /** Returns descriptors or arrays of bytes. */
    private List<Object> ask(Request request, String argument, DomainSocketReadMode mode) {
        List<Object> answer = new CopyOnWriteArrayList<>();
        synchronized (postponed) {
            if (postponing) {
                postponed.add(new Question(request, argument, mode));
                return answer;
            }
        }
        if (name.isEmpty()) {
            return answer;
        }
        ChannelFuture connecting = LocalSockets.connect(loop, name.get(), OptionalInt.empty(), mode, answer::add)
                .awaitUninterruptibly();
        if (connecting.isSuccess()) {
            Channel channel = connecting.channel();
            byte[] text = (request + " " + argument).getBytes(StandardCharsets.UTF_8);
            channel.config().setAutoRead(true);
            channel.writeAndFlush(Unpooled.buffer().writeInt(text.length).writeBytes(text));
            channel.closeFuture().awaitUninterruptibly(ANSWER_SECONDS, TimeUnit.SECONDS);
            channel.close();
        }
        return answer;
    }
}
