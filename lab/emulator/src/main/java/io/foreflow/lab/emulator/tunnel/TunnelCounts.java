package io.foreflow.lab.emulator.tunnel;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** What a tunnel has done since it started. Its thread writes them; metrics may read a slightly old value. */
public final class TunnelCounts implements MeterBinder {
    /** A run of steered chunks, and when its first and last left. */
    public record Steered(long chunks, long firstNanos, long lastNanos) {}

    long sentBytes;
    long resentBytes;
    long droppedChunks;
    long malformedPackets;
    long reapedConnections;
    private long steeredChunks;
    private long takenChunks;
    private long firstSteeredNanos;
    private long lastSteeredNanos;

    void sent(int bytes, boolean again) {
        if (again) {
            resentBytes += bytes;
        } else {
            sentBytes += bytes;
        }
    }

    void steered(long nowNanos) {
        if (steeredChunks++ == takenChunks) {
            firstSteeredNanos = nowNanos;
        }
        lastSteeredNanos = nowNanos;
    }

    /** The steered chunks that have left since the last call. */
    public Optional<Steered> takeSteered() {
        long chunks = steeredChunks - takenChunks;
        takenChunks = steeredChunks;
        return chunks == 0 ? Optional.empty() : Optional.of(new Steered(chunks, firstSteeredNanos, lastSteeredNanos));
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        count(registry, "sent_bytes", "Bytes sent for the first time.", counts -> counts.sentBytes);
        count(registry, "resent_bytes", "Bytes sent again after a loss or a move.", counts -> counts.resentBytes);
        count(registry, "dropped_chunks", "Chunks that had arrived before.", counts -> counts.droppedChunks);
        count(registry, "malformed_packets", "Packets that could not be read.", counts -> counts.malformedPackets);
        count(registry, "reaped_connections", "Connections to silent hosts.", counts -> counts.reapedConnections);
        count(registry, "steered_chunks", "Chunks sent on the controller's word.", counts -> counts.steeredChunks);
    }

    private void count(MeterRegistry registry, String name, String help, ToDoubleFunction<TunnelCounts> value) {
        FunctionCounter.builder("foreflow_tunnel_" + name, this, value)
                .description(help)
                .register(registry);
    }
}
