package io.foreflow.lab.emulator.forwarder;

import io.foreflow.lab.emulator.tunnel.Duplex;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/** Joins a socket to a connection through the tunnel: bytes, back-pressure, half-closes and failures pass both ways. */
class Splice {
    final Duplex tunnel;
    private final Duplex socket;
    private int endedDirections;

    Splice(Duplex socket, Duplex tunnel) {
        this.socket = socket;
        this.tunnel = tunnel;
    }

    final void start() {
        socket.start(new Direction(socket, tunnel, this::send));
        tunnel.start(new Direction(tunnel, socket, socket::write));
    }

    /** The socket's bytes go into the tunnel. */
    void send(ByteBuf bytes) {
        tunnel.write(bytes);
    }

    /** The tunnel may be about to send some of them. */
    void steer() {}

    private final class Direction implements Duplex.Listener {
        private final Duplex from;
        private final Duplex to;
        private final Consumer<ByteBuf> write;

        Direction(Duplex from, Duplex to, Consumer<ByteBuf> write) {
            this.from = from;
            this.to = to;
            this.write = write;
        }

        @Override
        public void received(ByteBuf bytes) {
            write.accept(bytes);
            from.setReading(to.isWritable());
        }

        @Override
        public void inputEnded() {
            endedDirections++;
            to.endOutput();
        }

        @Override
        public void drained() {
            to.setReading(true);
        }

        @Override
        public void aboutToSend() {
            steer();
        }

        /** After both ends of the data, the other side may still be writing, and closes itself afterwards. */
        @Override
        public void closed() {
            if (endedDirections < 2) {
                to.abort();
            }
        }
    }
}
