package io.foreflow.lab.emulator.forwarder;

import io.foreflow.common.model.CodePoints;
import io.foreflow.common.model.Steering;
import io.foreflow.lab.emulator.tunnel.Duplex;
import io.foreflow.lab.scenario.SlowFlows;
import io.netty.buffer.ByteBuf;
import java.util.Optional;
import java.util.function.IntSupplier;

/** Carries what one of this host's servers sends to a client, on the path and in the class that the server's socket is marked for. */
final class ServerSplice extends Splice {
    /** A connection that has had to wait for the fabric so lately is held back by it. */
    private static final long HELD_NANOS = 30_000_000;

    private final IntSupplier mark;
    private final int spines;
    private final Optional<SlowFlows<ServerSplice>> slowFlows;
    private boolean large;
    private long blockLeftBytes;
    private long fullNanos = System.nanoTime() - HELD_NANOS;

    /** {@code slowFlows} hears of its large blocks. */
    ServerSplice(
            Duplex socket, Duplex tunnel, IntSupplier mark, int spines, Optional<SlowFlows<ServerSplice>> slowFlows) {
        super(socket, tunnel);
        this.mark = mark;
        this.spines = spines;
        this.slowFlows = slowFlows;
    }

    /** Default routing hashes each fetch by itself. */
    void blockBegan(long sizeBytes, boolean isLarge) {
        blockEnded(true);
        large = isLarge;
        blockLeftBytes = sizeBytes;
        tunnel.rehash();
        if (isLarge) {
            slowFlows.ifPresent(flows -> flows.began(this, System.nanoTime()));
        }
    }

    void blockEnded(boolean complete) {
        slowFlows.ifPresent(flows -> flows.ended(this, complete, System.nanoTime()));
    }

    boolean isHeldBack() {
        return !tunnel.isWritable() || System.nanoTime() - fullNanos < HELD_NANOS;
    }

    @Override
    void send(ByteBuf bytes) {
        int size = bytes.readableBytes();
        tunnel.writePayload(bytes);
        fullNanos = tunnel.isWritable() ? fullNanos : System.nanoTime();
        slowFlows.ifPresent(flows -> flows.progressed(this, size));
        blockLeftBytes -= size;
        if (blockLeftBytes <= 0) {
            blockEnded(true);
        }
    }

    /** Undoes {@link CodePoints#of}, as a switch's rules do. */
    @Override
    void steer() {
        int pair = CodePoints.pairOf(mark.getAsInt());
        tunnel.steer(
                pair < 0 ? Steering.DEFAULT : new Steering(Steering.Basis.ASSIGNMENT, 1 + pair % spines, pair / spines),
                large);
    }
}
