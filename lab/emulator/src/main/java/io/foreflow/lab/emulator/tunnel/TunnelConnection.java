package io.foreflow.lab.emulator.tunnel;

import io.foreflow.common.model.Steering;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** This host's end of one connection through a {@link Tunnel}. It speaks only when the tunnel gives it a turn. */
final class TunnelConnection implements Duplex, ChunkSender.Sender {
    /** Stands for the other end until that has answered. */
    static final long UNKNOWN_END = 0;

    static final long OPEN_RETRY_NANOS = 200_000_000;
    static final long KEEP_ALIVE_NANOS = 1_000_000_000;
    /** Longer than a host takes to restart, and short enough not to hide a dead host. */
    static final long OPEN_LIMIT_NANOS = 5_000_000_000L;

    static final long SILENCE_LIMIT_NANOS = 30_000_000_000L;

    private static final int UNTOLD_CHUNKS_MAX = ChunkReceiver.CHUNKS_MAX / 4;

    final long end;
    final int remoteHost;
    long remoteEnd;
    /** Whether it is in the tunnel's queue for a turn. */
    boolean awake;

    private final Tunnel tunnel;
    private final int port;
    private final ChunkSender outbox;
    private final ChunkReceiver inbox;

    private @Nullable Listener listener;
    private Steering steering = Steering.DEFAULT;
    private boolean large;
    private int flow;
    private boolean reading;
    private boolean inputEnded;
    private boolean closed;
    private boolean wasFull;

    private boolean ackDue;
    private boolean chunkArrived;
    /** Consumed, but too little to be worth a packet. The other end hears of it with the next chunk, or at the next tick. */
    private int untoldBytes;

    private int untoldChunks;
    private long arrivedSerial;
    private long arrivedRoute;
    private long heardNanos;
    private long askAtNanos;

    TunnelConnection(
            Tunnel tunnel,
            long end,
            int remoteHost,
            long remoteEnd,
            int port,
            ChunkReceiver inbox,
            ChunkSender outbox,
            long nowNanos) {
        this.tunnel = tunnel;
        this.end = end;
        this.remoteHost = remoteHost;
        this.remoteEnd = remoteEnd;
        this.port = port;
        this.inbox = inbox;
        this.outbox = outbox;
        this.flow = tunnel.newFlow();
        this.heardNanos = nowNanos;
        this.askAtNanos = remoteEnd == UNKNOWN_END ? nowNanos : nowNanos + KEEP_ALIVE_NANOS;
    }

    @Override
    public void start(Listener listener) {
        this.listener = listener;
        if (closed) {
            listener.closed();
        }
        setReading(true);
    }

    @Override
    public void setReading(boolean reading) {
        if (reading && !this.reading) {
            tunnel.wake(this);
        }
        this.reading = reading;
    }

    @Override
    public boolean isWritable() {
        boolean room = outbox.hasRoom();
        wasFull |= !room;
        return room;
    }

    @Override
    public void write(ByteBuf bytes) {
        queue(bytes, false);
    }

    @Override
    public void writePayload(ByteBuf bytes) {
        queue(bytes, true);
    }

    @Override
    public void steer(Steering steering, boolean large) {
        this.steering = steering;
        this.large = large;
    }

    @Override
    public void rehash() {
        flow = tunnel.newFlow();
    }

    @Override
    public void endOutput() {
        outbox.end();
        tunnel.wake(this);
    }

    @Override
    public void abort() {
        listener = null;
        // A reset that is lost, or cannot be addressed yet, is made up for when the other end next asks.
        if (!closed && remoteEnd != UNKNOWN_END) {
            send(new TunnelFrame.Reset(), false);
        }
        close();
    }

    @Override
    public long routeOf(boolean payload) {
        Steering used = steeringOf(payload);
        return TunnelFrame.route(flow, used.label(), used.priority());
    }

    @Override
    public void send(TunnelFrame frame, boolean payload) {
        tunnel.send(
                remoteHost,
                new TunnelFrame.Addressed(end, remoteEnd, frame),
                flow,
                steeringOf(payload),
                payload && large);
    }

    /** Gives up steering for good, so that it cannot come back with the next lease. */
    void unsteer() {
        steering = Steering.DEFAULT;
    }

    void receive(TunnelFrame frame, long route, long nowNanos) {
        heardNanos = nowNanos;
        if (frame instanceof TunnelFrame.Chunk chunk) {
            if (!inbox.offer(chunk.sequence(), chunk.bytes())) {
                tunnel.counts().droppedChunks++;
                ackDue = true;
            }
            arrivedSerial = chunk.serial();
            arrivedRoute = route;
            chunkArrived = true;
        } else if (frame instanceof TunnelFrame.Ack ack) {
            askAtNanos = nowNanos + KEEP_ALIVE_NANOS;
            outbox.acknowledged(ack, nowNanos);
        } else if (frame instanceof TunnelFrame.Probe probe) {
            // At once, or a later arrival by another route would take its place in the answer.
            send(inbox.acknowledge(probe.serial(), route), false);
            ackDue |= !inbox.isEmpty();
        } else if (frame instanceof TunnelFrame.Open) {
            ackDue = true;
        } else {
            close();
        }
        tunnel.wake(this);
    }

    /** Hands on what has arrived, and sends what is due. */
    void takeTurn(long nowNanos) {
        deliver();
        // A chunk that could not be handed on may lie behind a loss, which the sender should hear of at once.
        ackDue |= chunkArrived && !inbox.isEmpty();
        chunkArrived = false;
        if (closed) {
            return;
        }
        if (remoteEnd == UNKNOWN_END) {
            ask(nowNanos);
            return;
        }
        if (ackDue || (untoldChunks > 0 && outbox.hasUncut())) {
            ackDue = false;
            untoldBytes = 0;
            untoldChunks = 0;
            send(inbox.acknowledge(arrivedSerial, arrivedRoute), false);
        }
        askForSteering();
        outbox.transmit(this, nowNanos);
        if (inputEnded && outbox.isFinished()) {
            close();
        } else if (wasFull && outbox.hasRoom() && listener != null) {
            wasFull = false;
            listener.drained();
        }
    }

    void checkTimers(long nowNanos) {
        if (closed) {
            return;
        }
        if (nowNanos - heardNanos >= (remoteEnd == UNKNOWN_END ? OPEN_LIMIT_NANOS : SILENCE_LIMIT_NANOS)) {
            tunnel.counts().reapedConnections++;
            close();
        } else if (tunnel.canSend()) {
            ask(nowNanos);
            ackDue |= untoldChunks > 0;
            askForSteering();
            if (outbox.chase(this, nowNanos) || ackDue) {
                tunnel.wake(this);
            }
        }
    }

    /** Ends it without a word to the other end. */
    void close() {
        if (closed) {
            return;
        }
        closed = true;
        inbox.release();
        outbox.release();
        tunnel.forget(this);
        if (listener != null) {
            listener.closed();
        }
    }

    private void askForSteering() {
        if (listener != null && outbox.holdsBytes()) {
            listener.aboutToSend();
        }
    }

    private Steering steeringOf(boolean payload) {
        return payload && tunnel.maySteer() ? steering : Steering.DEFAULT;
    }

    private void queue(ByteBuf bytes, boolean payload) {
        outbox.add(bytes, payload);

        tunnel.wake(this);
    }

    /** Asking also finds a peer that has restarted, and makes up for a lost opening of the window. */
    private void ask(long nowNanos) {
        if (nowNanos - askAtNanos < 0) {
            return;
        }
        if (remoteEnd == UNKNOWN_END) {
            askAtNanos = nowNanos + OPEN_RETRY_NANOS;
            send(new TunnelFrame.Open(port), false);
        } else {
            askAtNanos = nowNanos + KEEP_ALIVE_NANOS;
            outbox.probe(this, false);
        }
    }

    private void deliver() {
        while (reading && !inputEnded && listener != null) {
            ByteBuf bytes = inbox.poll();
            if (bytes == null) {
                return;
            }
            untoldBytes += bytes.readableBytes();
            untoldChunks++;
            ackDue |= !bytes.isReadable() || untoldBytes > outbox.slackBytes() || untoldChunks >= UNTOLD_CHUNKS_MAX;
            if (bytes.isReadable()) {
                listener.received(bytes);
            } else {
                bytes.release();
                inputEnded = true;
                listener.inputEnded();
            }
        }
    }
}
