package io.foreflow.lab.emulator.tunnel;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.Function;

/** Two tunnels in simulated time, and between them a fabric that does to each packet what the test says. */
final class TwoHosts {
    static final int CHUNK_BYTES = 1000;
    static final int WINDOW_BYTES = 4000;
    static final int PORT = 7337;

    private static final long STEP_NANOS = 1_000_000;

    private record Travelling(long arrivalMillis, long order, byte[] packet) {}

    final Tunnel[] tunnels = new Tunnel[2];
    final List<Duplex> accepted = new ArrayList<>();
    /** The delay of each copy of a packet, in milliseconds: none for a loss, and several for repeats. */
    Function<ByteBuf, List<Integer>> fate = packet -> List.of(1);

    boolean leased = true;
    long nowMillis;

    private final Random random;
    private final PriorityQueue<Travelling> fabric = new PriorityQueue<>(
            Comparator.comparingLong(Travelling::arrivalMillis).thenComparingLong(Travelling::order));
    private long packets;

    TwoHosts(long seed) {
        random = new Random(seed);
        restart(0);
        restart(1);
    }

    void restart(int host) {
        if (tunnels[host] != null) {
            tunnels[host].close();
        }
        tunnels[host] =
                new Tunnel(host, CHUNK_BYTES, WINDOW_BYTES, random, now -> leased, new Link(), (client, from, port) -> {
                    if (port == PORT) {
                        accepted.add(client);
                    } else {
                        client.abort();
                    }
                });
    }

    Duplex open(int port) {
        return tunnels[0].open(1, port, nowMillis * STEP_NANOS);
    }

    /** Runs until host 1 has a connection that this has not returned before. */
    Duplex accept() {
        while (accepted.isEmpty()) {
            run(Duration.ofMillis(1));
        }
        return accepted.remove(0);
    }

    byte[] bytes(int size) {
        byte[] bytes = new byte[size];
        random.nextBytes(bytes);
        return bytes;
    }

    void run(Duration time) {
        for (long end = nowMillis + time.toMillis(); nowMillis < end; nowMillis++) {
            long nowNanos = nowMillis * STEP_NANOS;
            while (!fabric.isEmpty() && fabric.peek().arrivalMillis <= nowMillis) {
                ByteBuf packet = Unpooled.wrappedBuffer(fabric.remove().packet);
                if (Packet.destination(packet) < tunnels.length) {
                    tunnels[Packet.destination(packet)].receive(packet, nowNanos);
                }
            }
            for (Tunnel tunnel : tunnels) {
                if (nowNanos % Tunnel.TICK_NANOS == 0) {
                    tunnel.checkTimers(nowNanos);
                }
                tunnel.advance(nowNanos);
            }
        }
    }

    private final class Link implements Tunnel.Wire {
        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void send(ByteBuf packet) {
            for (int delay : fate.apply(packet)) {
                fabric.add(new Travelling(nowMillis + delay, packets++, ByteBufUtil.getBytes(packet)));
            }
            packet.release();
        }

        @Override
        public void wake() {}
    }
}
