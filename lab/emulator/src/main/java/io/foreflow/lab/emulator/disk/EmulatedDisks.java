package io.foreflow.lab.emulator.disk;

import io.foreflow.common.history.History;
import io.foreflow.common.history.HistoryFiles;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.CloseOnError;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.lab.emulator.admin.Conditions;
import io.foreflow.lab.emulator.admin.LabLink;
import io.foreflow.lab.emulator.admin.Reading.Tally;
import io.foreflow.lab.emulator.admin.Reading.Usage;
import io.foreflow.lab.shim.PacedSend;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.string.StringDecoder;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One host's emulated disks, which pace its shuffle servers' reads, and a cache that its agent can fill. One thread. */
public final class EmulatedDisks implements AutoCloseable {
    private static final int LINE_MAX_BYTES = 8192;

    /** It is called on the disks' thread. */
    public interface Listener {
        /** A server has begun to send a block. {@link PacedSend#nameOf} names the client. */
        void blockBegan(String client, long sizeBytes);
    }

    private final DiskConfig config;
    private final int host;
    private final EventLoop loop = Network.dataLoop("disks");
    private final List<Drive> drives;
    private final EmulatedCache cache;
    private final LabLink lab;
    private final int port;

    /** Blocks until it listens. A lab sets capacities and collects meter readings through {@code labDirectory}. */
    public EmulatedDisks(DiskConfig config, int host, Optional<Path> labDirectory, History history, Listener listener) {
        this.config = config;
        this.host = host;
        drives = IntStream.range(0, config.directories().size())
                .mapToObj(disk -> new DiskArm(Conditions.diskName(host, disk), config.model(), System.nanoTime()))
                .map(disk -> new Drive(disk, loop))
                .toList();
        cache = new EmulatedCache(config.cacheMemory().bytes());
        lab = new LabLink(labDirectory, new NodeId(NodeId.Role.AGENT, host), loop, new Hardware());
        loop.scheduleWithFixedDelay(() -> recordIdleness(history), 1, 1, TimeUnit.SECONDS);
        Loads loads = new Loads(cache);
        listen(config.cache(), () -> new CacheSession(cache, loads, this::driveOf));
        port = listen(config.reads(), () -> new ServerSession(cache, loads, this::driveOf, listener));
    }

    /** Where servers ask, which says more than the setting if that has port 0. */
    public int port() {
        return port;
    }

    @Override
    public void close() {
        lab.close();
        Network.stop(loop);
    }

    private int listen(Address address, Supplier<ChannelHandler> sessions) {
        Channel listener = Network.PLAIN.listen(loop, address, channel -> readLines(channel, sessions.get()));
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    static void readLines(Channel channel, ChannelHandler session) {
        channel.pipeline()
                .addLast(
                        new LineBasedFrameDecoder(LINE_MAX_BYTES, true, true),
                        new StringDecoder(StandardCharsets.UTF_8),
                        session,
                        CloseOnError.INSTANCE);
    }

    private void recordIdleness(History history) {
        for (int disk = 0; disk < drives.size(); disk++) {
            long idleNanos = drives.get(disk).idleNanos();
            if (idleNanos >= TimeUnit.SECONDS.toNanos(1)) {
                history.record("disk_idle", "disk", disk, "since_us", HistoryFiles.wallMicrosAgo(idleNanos));
            }
        }
    }

    private Optional<Drive> driveOf(Path file) {
        List<Path> directories = config.directories();
        return IntStream.range(0, drives.size())
                .filter(disk -> file.startsWith(directories.get(disk)))
                .mapToObj(drives::get)
                .findFirst();
    }

    private final class Hardware implements LabLink.Hardware {
        @Override
        public void apply(Conditions conditions) {
            for (int disk = 0; disk < drives.size(); disk++) {
                drives.get(disk).disk.setCapacity(conditions.diskCapacity(host, disk));
                drives.get(disk).wake();
            }
        }

        @Override
        public List<Usage> takeUsages() {
            drives.forEach(Drive::wake);
            return drives.stream().map(drive -> drive.disk.takeUsage()).toList();
        }

        @Override
        public Tally tally() {
            return Tally.ofCache(cache.readBytes(), cache.servedBytes());
        }
    }
}
