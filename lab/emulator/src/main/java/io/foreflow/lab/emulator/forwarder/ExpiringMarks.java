package io.foreflow.lab.emulator.forwarder;

import io.foreflow.common.model.MarkRenewal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Does for one server what {@code expire-marks} has a real host's kernel do: from its agent's first renewal on, no mark outlasts one. One thread. */
final class ExpiringMarks implements AutoCloseable {
    private final DatagramChannel renewals;
    private final ByteBuffer datagram = ByteBuffer.allocateDirect(MarkRenewal.BYTES);
    private final Map<Integer, Long> endNanosByClientPort = new HashMap<>();

    ExpiringMarks(InetSocketAddress server) {
        try {
            renewals = DatagramChannel.open().bind(server);
            renewals.configureBlocking(false);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    boolean allows(int clientPort) {
        readRenewals();
        Long endNanos = endNanosByClientPort.get(clientPort);
        return endNanos == null ? endNanosByClientPort.isEmpty() : endNanos - System.nanoTime() > 0;
    }

    void readRenewals() {
        try {
            while (renewals.receive(datagram.clear()) != null) {
                if (!datagram.hasRemaining()) {
                    MarkRenewal renewal = MarkRenewal.read(datagram.flip());
                    endNanosByClientPort.put(
                            renewal.clientPort(),
                            renewal.sentNanos() + TimeUnit.MILLISECONDS.toNanos(renewal.millis()));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        try {
            renewals.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
