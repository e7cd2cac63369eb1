package io.foreflow.lab.harness.storm.link;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.foreflow.common.settings.Address;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.protocol.Protocol;
import io.foreflow.protocol.feed.ExcerptCipher;
import io.foreflow.protocol.relay.RackRelay;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Plays a rack cheaply. Each host keeps the product's receiver and its own TLS connections, and the rack has the product's trunks,
 * so the controllers get what real agents would send. What is left out is the hop between relay and agent, where every excerpt is
 * copied for every host, and a timer for each host. One event loop owns it.
 */
public final class SwarmRack implements RackLinks {
    /** The grid on which a real client's timer fires. */
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    final EventLoop loop;
    final RackRelay relay;
    final Function<ByteString, ExcerptCipher> ciphers = SharedCipher.factory();

    private final List<SwarmHost> hosts = new ArrayList<>();

    /** By a host's place in {@link #hosts}, so that a tick reads no host that is not due. */
    private final LongArrayList dueNanos = new LongArrayList();

    private ByteBuf lastExcerpt = Unpooled.EMPTY_BUFFER;
    private ByteString lastExcerptCopy = ByteString.EMPTY;

    public SwarmRack(EventLoop loop, List<Address> controllers) {
        this.loop = loop;
        this.relay = new RackRelay(loop, controllers);
        // Real racks share no clock, so each has a phase of its own.
        tickAt(System.nanoTime() + ThreadLocalRandom.current().nextLong(TICK_NANOS));
        // The followers get as many probes as from real hosts, in a sixth of the packets, and so leave more of a shared
        // machine.
        loop.scheduleAtFixedRate(
                () -> hosts.forEach(SwarmHost::probeFollowers),
                ThreadLocalRandom.current().nextLong(Protocol.PROBE_NANOS),
                Protocol.PROBE_NANOS,
                TimeUnit.NANOSECONDS);
    }

    @Override
    public HostLink connect(int host, ControllerAccess access) {
        return new SwarmHost(this, host, access);
    }

    void started(SwarmHost host) {
        hosts.add(host);
        dueNanos.add(System.nanoTime());
    }

    /** One copy serves all the stamps that follow an excerpt. The buffer is held, so that the pool cannot reuse it for another. */
    @SuppressWarnings("ReferenceEquality")
    ByteString copyOf(ByteBuf excerpt) {
        if (excerpt != lastExcerpt) {
            lastExcerpt.release();
            lastExcerpt = excerpt.retain();
            lastExcerptCopy = UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(excerpt));
        }
        return lastExcerptCopy;
    }

    private void tickAt(long atNanos) {
        loop.schedule(() -> tick(atNanos), atNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    private void tick(long wasDueNanos) {
        long nowNanos = System.nanoTime();
        tickAt(nowNanos + TICK_NANOS - Math.floorMod(nowNanos - wasDueNanos, TICK_NANOS));
        for (int place = 0; place < hosts.size(); place++) {
            if (nowNanos - dueNanos.getLong(place) >= 0) {
                dueNanos.set(place, nowNanos + hosts.get(place).tick(nowNanos));
            }
        }
    }
}
