package io.foreflow.agent.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.foreflow.agent.hooks.AgentUser;
import io.foreflow.common.BadInputException;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.linux.ProcessState;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.PeerCredentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps two agents of one machine and user from speaking for the same host, where each would take the lease from the other.
 * A claim is a name in Linux's abstract namespace, which needs no disk and lasts until the process ends. Any user could take a
 * fixed name first, so each has a random ending, and only those of the agent's own user count.
 */
final class HostClaim {
    private static final Logger LOG = LoggerFactory.getLogger(HostClaim.class);

    private HostClaim() {}

    static void take(AgentConfig config) {
        if (config.controllers().isEmpty()) {
            return;
        }
        String stem = stemOf(config);
        String own = stem + UUID.randomUUID();
        EventLoop loop = Network.nativeLoop("host-claim");
        // Listening comes first, so that of two that start together at least one finds the other.
        new ServerBootstrap()
                .group(loop)
                .channel(EpollServerDomainSocketChannel.class)
                .childHandler(Network.initializer(channel -> {
                    if (!leadsToLiveProcessOfThisUser(channel)) {
                        channel.close();
                    }
                }))
                .bind(new DomainSocketAddress("\0" + own))
                .syncUninterruptibly();
        if (namesWith(stem).stream().anyMatch(name -> !name.equals(own) && isHeld(name, loop))) {
            Network.stop(loop);
            throw new BadInputException(
                    "another agent on this machine is already host " + config.host() + "; run only one");
        }
    }

    static String stemOf(AgentConfig config) {
        List<String> controllers =
                config.controllers().stream().map(Address::toString).sorted().toList();
        return "foreflow-agent" + config.host() + "-" + controllers.hashCode() + ".";
    }

    private static List<String> namesWith(String stem) {
        try {
            return Pattern.compile("@(" + Pattern.quote(stem) + "[-0-9a-f]{36})")
                    .matcher(Files.readString(Path.of("/proc/net/unix"), ISO_8859_1))
                    .results()
                    .map(found -> found.group(1))
                    .toList();
        } catch (IOException e) {
            LOG.warn("Cannot list this machine's Unix sockets: {}", e.toString());
            return List.of();
        }
    }

    private static boolean isHeld(String name, EventLoop loop) {
        ChannelFuture connecting = new Bootstrap()
                .group(loop)
                .channel(EpollDomainSocketChannel.class)
                .handler(new ChannelInboundHandlerAdapter())
                .connect(new DomainSocketAddress("\0" + name))
                .awaitUninterruptibly();
        boolean held = connecting.isSuccess() && leadsToLiveProcessOfThisUser(connecting.channel());
        connecting.channel().close();
        return held;
    }

    private static boolean leadsToLiveProcessOfThisUser(Channel channel) {
        try {
            PeerCredentials peer = ((EpollDomainSocketChannel) channel).peerCredentials();
            return peer.uid() == AgentUser.ofThisProcess().uid() && !ProcessState.isZombie(peer.pid());
        } catch (IOException ended) {
            return false;
        }
    }
}
