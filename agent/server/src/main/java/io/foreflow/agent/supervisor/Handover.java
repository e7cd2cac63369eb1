package io.foreflow.agent.supervisor;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foreflow.agent.proxy.GatewayConfig;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import io.netty.channel.unix.DomainSocketReadMode;
import io.netty.channel.unix.FileDescriptor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How the workers of a supervisor that has gone pass their listening sockets to the next one. An orphan is the worker that
 * serves. A spare is a standby, which alone has the sockets if the supervisor went while two workers changed places.
 * They and the new supervisor find each other if they have the same settings file or an address in common.
 */
final class Handover {
    private static final String ORPHAN = "foreflow-orphan-";
    private static final String SPARE = "foreflow-spare-";
    private static final String WORKER = "foreflow-worker-";

    private static final long ANSWER_SECONDS = 5;
    private static final int OFFER_LOOKS = 30;
    private static final long OFFER_LOOK_MILLIS = 100;
    private static final OptionalInt ROOT = OptionalInt.of(0);
    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);

    private final EventLoop loop = Network.nativeLoop("handover");
    private final List<UUID> keys;
    private List<Channel> offers = List.of();

    /** A process that was reached, and whether it has said all that it had to. */
    private record Peer(Optional<ProcessHandle> process, boolean answered) {}

    Handover(Path settingsFile, GatewayConfig gateway) {
        this(settingsFile, gateway.addresses());
    }

    private Handover(Path settingsFile, Stream<Address> addresses) {
        keys = Stream.concat(Stream.of(settingsFile.toAbsolutePath().normalize()), addresses)
                .map(key -> UUID.nameUUIDFromBytes(key.toString().getBytes(UTF_8)))
                .toList();
    }

    /** The settings of the worker that was started with that file, if one serves. */
    static Optional<SettingsText> askForSettings(Path settingsFile) {
        Handover handover = new Handover(settingsFile, Stream.empty());
        Optional<SettingsText> settings = handover.askForSettings();
        handover.close();
        return settings;
    }

    private Optional<SettingsText> askForSettings() {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        Optional<Peer> worker = reach(WORKER, DomainSocketReadMode.BYTES, piece -> text.writeBytes((byte[]) piece));
        return worker.filter(peer -> peer.answered && text.size() > 0)
                .map(peer -> new SettingsText(text.toString(UTF_8)));
    }

    /** For as long as it serves. The kernel then names the worker to whoever connects, even while it hangs. */
    void announce(Supplier<SettingsText> settings) {
        keys.forEach(key -> new KnownName(WORKER + key).listen(loop, asker -> asker.writeAndFlush(
                        Unpooled.copiedBuffer(settings.get().text(), UTF_8))
                .addListener(ChannelFutureListener.CLOSE)));
    }

    /** The orphan keeps the sockets too. */
    void offerAsOrphan(List<FileDescriptor> sockets) {
        offer(ORPHAN, OptionalInt.empty(), sockets, () -> {});
    }

    void withdraw() {
        offers.forEach(Channel::close);
    }

    /** Offers them as a spare does, to that user, until {@link #close}. They are taken only from the same user, or root. */
    void lend(List<FileDescriptor> sockets, int user) {
        offer(SPARE, OptionalInt.of(user), sockets, () -> {});
    }

    void close() {
        Network.stop(loop);
    }

    /** Blocks until a supervisor has taken them, or none seems to be coming. */
    void offerAsSpare(List<FileDescriptor> sockets) {
        CompletableFuture<Void> taken = new CompletableFuture<>();
        offer(SPARE, OptionalInt.empty(), sockets, () -> taken.complete(null));
        taken.completeOnTimeout(null, Lifeline.LINGER_NANOS, TimeUnit.NANOSECONDS)
                .join();
    }

    /**
     * A worker that hangs may not know that it is an orphan. It is returned too, so that it can be killed. The settings of
     * an agent that answers become the last that worked, if there are none.
     */
    Optional<WorkerProcess> adopt(Consumer<FileDescriptor> sockets, LastSettings last) {
        Optional<Peer> orphan = findOrphan(sockets);
        orphan.filter(peer -> !peer.answered)
                .flatMap(Peer::process)
                .ifPresent(hung -> ProcessSockets.copyListenersAndVault(hung.pid(), sockets));
        if (orphan.filter(Peer::answered).isPresent() && last.text().isEmpty()) {
            askForSettings()
                    .filter(settings -> !settings.onlyForwarded())
                    .map(SettingsText::text)
                    .ifPresent(last::worked);
        }
        Optional<ProcessHandle> process = orphan.flatMap(Peer::process);
        try {
            return process.isPresent() ? Optional.of(WorkerProcess.adopt(process.get())) : Optional.empty();
        } catch (IOException e) {
            LOG.debug("The orphan has just ended: {}", e.toString());
            return Optional.empty();
        }
    }

    /** Returns whether there was a spare, which then ends. */
    boolean takeFromSpare(Consumer<FileDescriptor> sockets) {
        Optional<Peer> spare = receive(SPARE, sockets);
        spare.filter(peer -> !peer.answered).flatMap(Peer::process).ifPresent(hung -> {
            ProcessSockets.copyListenersAndVault(hung.pid(), sockets);
            hung.destroyForcibly();
        });
        return spare.isPresent();
    }

    /** A worker that answers has a supervisor, or is only about to notice that it has none. */
    private Optional<Peer> findOrphan(Consumer<FileDescriptor> sockets) {
        for (int look = 0; look < OFFER_LOOKS; look++) {
            Optional<Peer> orphan = receive(ORPHAN, sockets);
            if (orphan.isPresent()) {
                return orphan;
            }
            Optional<Peer> worker = reach(WORKER, DomainSocketReadMode.BYTES, settings -> {});
            if (worker.filter(Peer::answered).isEmpty()) {
                return worker;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(OFFER_LOOK_MILLIS));
        }
        return Optional.empty();
    }

    private void offer(String kind, OptionalInt guest, List<FileDescriptor> sockets, Runnable taken) {
        offers = keys.stream()
                .map(key -> new KnownName(kind + key, guest)
                        .listen(loop, supervisor -> {
                            sockets.forEach(supervisor::write);
                            supervisor.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
                            supervisor.closeFuture().addListener(closed -> taken.run());
                        })
                        .channel())
                .toList();
    }

    private Optional<Peer> receive(String kind, Consumer<FileDescriptor> sockets) {
        return reach(kind, DomainSocketReadMode.FILE_DESCRIPTORS, socket -> sockets.accept((FileDescriptor) socket));
    }

    private Optional<Peer> reach(String kind, DomainSocketReadMode mode, Consumer<Object> pieces) {
        for (UUID key : keys) {
            Optional<Channel> offer = new KnownName(kind + key, kind.equals(SPARE) ? ROOT : OptionalInt.empty())
                    .connect(loop, Optional.empty(), mode, pieces);
            Optional<Peer> peer = offer.map(channel -> {
                Optional<ProcessHandle> process = LocalSockets.peerOf(channel);
                channel.config().setAutoRead(true);
                return new Peer(process, channel.closeFuture().awaitUninterruptibly(ANSWER_SECONDS, TimeUnit.SECONDS));
            });
            offer.ifPresent(Channel::close);
            if (peer.isPresent()) {
                return peer;
            }
        }
        return Optional.empty();
    }
}
