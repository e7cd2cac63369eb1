package io.foreflow.agent.supervisor;

import io.foreflow.agent.proxy.GatewayConfig;
import io.foreflow.agent.proxy.ListeningSockets;
import io.foreflow.agent.server.HostSettings;
import io.foreflow.agent.supervisor.SupervisorSocket.Request;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.common.settings.SettingsWriter;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.unix.DomainSocketReadMode;
import io.netty.channel.unix.FileDescriptor;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** A worker's end of the {@link SupervisorSocket}. Each call blocks. If no supervisor answers there, every answer is empty. */
final class SupervisorClient implements ListeningSockets {
    static final String SOCKET_VARIABLE = "FOREFLOW_SUPERVISOR_SOCKET";

    private final Optional<String> name = Optional.ofNullable(System.getenv(SOCKET_VARIABLE));
    private final EventLoop loop = Network.nativeLoop("supervisor-client");
    private final List<FileDescriptor> borrowed = new CopyOnWriteArrayList<>();
    /** What this process falls back on without a supervisor. */
    private final HeldSockets held = new HeldSockets(false);

    @Override
    public FileDescriptor open(Address address) {
        held.makeWayFor(address);
        Optional<FileDescriptor> lent =
                borrow(Request.LISTEN, address.toString()).stream().findFirst();
        lent.ifPresent(borrowed::add);
        // Binding fails as the supervisor's attempt did, and names the cause.
        return lent.orElseGet(() -> held.open(address));
    }

    /** Holds the ports from now on, so that they outlive the supervisor. If that holds none, they are closed until this binds them. */
    void holdPorts(GatewayConfig gateway) {
        borrowed.addAll(borrow(Request.OWN_SOCKETS, ""));
        borrow(Request.WORKERS_SOCKETS, "").forEach(held::inherit);
        if (name.isEmpty()) {
            held.reserve(gateway.addresses());
        }
    }

    /** Once every address has been opened. */
    void releaseUnused() {
        held.workerServes();
    }

    /** Every listening socket that this process has for the host's traffic. */
    List<FileDescriptor> sockets() {
        return Stream.concat(borrowed.stream(), held.forWorkers().stream()).toList();
    }

    Optional<HostSettings> lastSettings() {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        ask(Request.LAST_SETTINGS, "").forEach(piece -> text.writeBytes((byte[]) piece));
        return text.size() == 0
                ? Optional.empty()
                : Optional.of(SettingsFile.parse(text.toString(StandardCharsets.UTF_8), HostSettings.class));
    }

    void worked(HostSettings settings) {
        ask(Request.WORKED, SettingsWriter.toYaml(settings));
    }

    void refused(String reason) {
        ask(Request.REFUSED, reason);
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
        if (name.isEmpty()) {
            return answer;
        }
        ChannelFuture connecting =
                LocalSockets.connect(loop, name.get(), mode, answer::add).awaitUninterruptibly();
        if (connecting.isSuccess()) {
            Channel channel = connecting.channel();
            byte[] text = (request + " " + argument).getBytes(StandardCharsets.UTF_8);
            channel.config().setAutoRead(true);
            channel.writeAndFlush(Unpooled.buffer().writeInt(text.length).writeBytes(text));
            channel.closeFuture().awaitUninterruptibly();
        }
        return answer;
    }
}
