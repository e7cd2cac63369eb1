package io.foreflow.agent.server;

import io.foreflow.agent.proxy.ListeningSockets;
import io.foreflow.common.BadInputException;
import io.foreflow.common.DiskAccess;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.Certificates;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusClient;
import io.foreflow.common.status.StatusServer;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * Whether commands and controllers could reach an agent. One that they cannot reach is better than none, so this is checked
 * only where there is something better to keep: no second drain could undo the first.
 */
public final class Reachability {
    /** The supervisor gives up sooner, unless this process is only slow. */
    private static final Duration LIMIT = Duration.ofMinutes(1);

    private Reachability() {}

    /** Throws if other certificates, or another place for the status port or the token, fail where the old ones do not. */
    public static void checkChange(AgentConfig before, AgentConfig after) {
        if (after.tls().equals(before.tls())
                && after.status().equals(before.status())
                && after.state().equals(before.state())) {
            return;
        }
        if (!after.status().equals(before.status())) {
            checkStatusApart(after);
        }
        faultOf(after).filter(fault -> faultOf(before).isEmpty()).ifPresent(fault -> {
            throw new BadInputException(fault);
        });
    }

    /** Throws if the gateway would take the status port. */
    public static void checkStatusApart(AgentConfig config) {
        config.status().ifPresent(status -> StatusPort.requireApart(status, config.gateway()));
    }

    private static Optional<String> faultOf(AgentConfig config) {
        try {
            DiskAccess.inTime(() -> {
                checkCertificates(config);
                return config;
            });
            if (config.tls().isEmpty() && config.status().isPresent()) {
                Network.PLAIN.requireAllowed(config.status().get());
                config.state().map(StateDirectory::new).ifPresent(StateDirectory::ensureToken);
            }
            return Optional.empty();
        } catch (BadInputException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        } catch (IOException e) {
            return Optional.of("tls: cannot read a file: " + e.getMessage());
        }
    }

    /** Throws if they are faulty. It blocks. */
    public static void checkCertificates(AgentConfig config) {
        config.tls().flatMap(files -> faultOf(Certificates.read(files), config)).ifPresent(fault -> {
            throw new BadInputException(fault);
        });
    }

    private static Optional<String> faultOf(Certificates certificates, AgentConfig config) {
        NodeId node = new NodeId(NodeId.Role.AGENT, config.host());
        String subject = certificates.own().getSubjectX500Principal().getName();
        return subject.equals("CN=" + node)
                ? certificates.findFault(Instant.now()).or(() -> certificates.findFaultByRecord(node, config.state()))
                : Optional.of(certificates.files().certificate() + " is for " + subject + ", and this is " + node);
    }

    /** Fails if this release is not whole. It uses a port of its own, since the agent that serves has the real one. */
    public static void tryStatusPort() {
        try (StatusServer server = StatusPort.newServer();
                StatusClient client = new StatusClient(Network.PLAIN, LIMIT)) {
            FileDescriptor socket = ListeningSockets.bind(Address.loopback(0));
            Address address = Address.loopback(
                    new Socket(socket.intValue()).localAddress().getPort());
            server.listen(address, bound -> socket, Network.PLAIN, Optional::empty);
            Reply reply = client.get(address, "/metrics").join();
            if (reply.code() != Reply.OK) {
                throw new IllegalStateException("a trial of the status port gave " + reply);
            }
        }
    }
}
