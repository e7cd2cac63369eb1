package io.foreflow.lab.emulator.switches;

import io.foreflow.lab.emulator.admin.Conditions;
import io.foreflow.lab.emulator.admin.Reading;
import io.foreflow.lab.emulator.pacing.WorkClock;
import io.foreflow.lab.emulator.tunnel.Packet;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/** One direction of one link: a bounded fair queue, drained at the rate that background traffic leaves. Pure. */
final class Port {
    /** A request or an acknowledgement. */
    private static final int SLIGHT_BYTES = 256;
    /** How far slight packets together may run ahead of the link. */
    private static final int AHEAD_MAX_BYTES = 4096;

    /** What is at the far end. */
    interface Sink {
        /** False pushes back: the port keeps its packets until a later {@link #advance}. */
        boolean isReady();

        /** Takes ownership. */
        void accept(ByteBuf packet, long nowNanos);
    }

    private final Reading.Kind kind;
    private final String name;
    private final double nominalBytesPerNano;
    private final long bufferBytes;
    private final Sink sink;
    private final FairQueue queue = new FairQueue();
    private final WorkClock pacer;

    private double freeBytesPerNano;
    private double backgroundBytesPerNano;
    private double backgroundBytes;
    private long backgroundCountedNanos;
    private int aheadBytes;
    private long sentBytes;
    private long meteredBytes;
    private long droppedPackets;

    Port(Reading.Kind kind, String name, long bytesPerSecond, long bufferBytes, Sink sink, long nowNanos) {
        this.kind = kind;
        this.name = name;
        this.nominalBytesPerNano = bytesPerSecond / 1e9;
        this.bufferBytes = bufferBytes;
        this.sink = sink;
        pacer = new WorkClock(nowNanos);
        freeBytesPerNano = nominalBytesPerNano;
        backgroundCountedNanos = nowNanos;
    }

    /** Takes ownership. The packet leaves at once if the link is free. */
    void offer(ByteBuf packet, long nowNanos) {
        pacer.settle(nowNanos);
        if (mayGoAhead(packet)) {
            aheadBytes += packet.readableBytes();
            send(packet, nowNanos);
        } else {
            queue.add(packet);
        }
        advance(nowNanos);
        while (queue.queuedBytes() > bufferBytes) {
            queue.dropOne();
            droppedPackets++;
        }
    }

    /** Sends what is due. Returns whether packets are waiting for time to pass. */
    boolean advance(long nowNanos) {
        pacer.settle(nowNanos);
        if (pacer.debtNanos() == 0) {
            aheadBytes = 0;
        }
        while (pacer.debtNanos() == 0 && canSend()) {
            ByteBuf packet = queue.poll();
            if (packet != null) {
                send(packet, nowNanos);
            }
        }
        boolean waiting = canSend();
        pacer.setBacklogged(waiting);
        return waiting;
    }

    void setCondition(Conditions.Link link, long nowNanos) {
        countBackground(nowNanos);
        double background = Math.min(link.background(), link.capacity());
        backgroundBytesPerNano = background * nominalBytesPerNano;
        freeBytesPerNano = (link.capacity() - background) * nominalBytesPerNano;
        advance(nowNanos);
    }

    /** Empties the queue, as when the link has gone down. */
    void evacuate(Consumer<ByteBuf> taker, long nowNanos) {
        for (ByteBuf packet = queue.poll(); packet != null; packet = queue.poll()) {
            taker.accept(packet);
        }
        advance(nowNanos);
        pacer.forfeitCredit();
    }

    long queuedBytes() {
        return queue.queuedBytes();
    }

    /** As a hardware counter has it: since the start, with background traffic. */
    long countBytes(long nowNanos) {
        countBackground(nowNanos);
        return sentBytes + (long) backgroundBytes;
    }

    long droppedPackets() {
        return droppedPackets;
    }

    /** Returns the use since the last call. */
    Reading.Usage takeUsage() {
        double loadSeconds = (sentBytes - meteredBytes) / nominalBytesPerNano / 1e9;
        meteredBytes = sentBytes;
        return pacer.takeUsage(kind, name, loadSeconds);
    }

    /**
     * One packet here stands for hundreds of frames, and a real request would slip in between them. So does max-min
     * sharing, which gives a flow that asks for next to nothing all of it at once. The link's time is still charged.
     */
    private boolean mayGoAhead(ByteBuf packet) {
        return packet.readableBytes() <= SLIGHT_BYTES
                && Packet.priority(packet) == 0
                && aheadBytes + packet.readableBytes() <= AHEAD_MAX_BYTES
                && freeBytesPerNano > 0
                && sink.isReady()
                && !queue.holdsFlowOf(packet);
    }

    private void send(ByteBuf packet, long nowNanos) {
        sentBytes += packet.readableBytes();
        pacer.spend((long) Math.ceil(packet.readableBytes() / freeBytesPerNano));
        sink.accept(packet, nowNanos);
    }

    private boolean canSend() {
        return queue.queuedBytes() > 0 && freeBytesPerNano > 0 && sink.isReady();
    }

    private void countBackground(long nowNanos) {
        backgroundBytes += backgroundBytesPerNano * (nowNanos - backgroundCountedNanos);
        backgroundCountedNanos = nowNanos;
    }
}
