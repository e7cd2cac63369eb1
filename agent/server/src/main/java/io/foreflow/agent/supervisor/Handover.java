package io.foreflow.agent.supervisor;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foreflow.agent.proxy.GatewayConfig;
import io.foreflow.common.net.Network;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import io.netty.channel.unix.DomainSocketReadMode;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How an orphan, a worker whose supervisor has gone, passes its listening sockets to the next supervisor. The two find
 * each other if they have the same settings file or an address in common.
 */
final class Handover {
    private static final long ANSWER_SECONDS = 5;
    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);

    private final EventLoop loop = Network.nativeLoop("handover");
    private final List<String> names;
    private List<Channel> offers = List.of();

    Handover(Path settingsFile, GatewayConfig gateway) {
        names = Stream.concat(Stream.of(settingsFile.toAbsolutePath().normalize()), gateway.addresses())
                .map(key -> "foreflow-orphan-"
                        + UUID.nameUUIDFromBytes(key.toString().getBytes(UTF_8)))
                .toList();
    }

    /** The orphan's side. It keeps the sockets too. */
    void offer(List<FileDescriptor> sockets) {
        offers = names.stream()
                .map(name -> LocalSockets.listen(loop, name, supervisor -> {
                            sockets.forEach(supervisor::write);
                            supervisor.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
                        })
                        .channel())
                .toList();
    }

    void withdraw() {
        offers.forEach(Channel::close);
    }

    /** The supervisor's side. An orphan that hangs is returned too, without its sockets, so that it can be killed. */
    Optional<WorkerProcess> adopt(Consumer<FileDescriptor> sockets) {
        for (String name : names) {
            ChannelFuture connecting = LocalSockets.connect(
                            loop,
                            name,
                            DomainSocketReadMode.FILE_DESCRIPTORS,
                            socket -> sockets.accept((FileDescriptor) socket))
                    .awaitUninterruptibly();
            Channel channel = connecting.channel();
            try {
                Optional<ProcessHandle> orphan =
                        connecting.isSuccess() ? LocalSockets.peerOf(channel) : Optional.empty();
                if (orphan.isPresent()) {
                    channel.config().setAutoRead(true);
                    channel.closeFuture().awaitUninterruptibly(ANSWER_SECONDS, TimeUnit.SECONDS);
                    return Optional.of(WorkerProcess.adopt(orphan.get()));
                }
            } catch (IOException e) {
                LOG.debug("The orphan has just ended: {}", e.toString());
            } finally {
                channel.close();
            }
        }
        return Optional.empty();
    }
}
