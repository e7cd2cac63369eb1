package io.foreflow.agent.proxy;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** Stands between a socket and its listener, and passes on whatever a subclass does not take up. */
abstract class Layer implements Duplex, Duplex.Listener {
    /** While there is none, writes are dropped. */
    protected @Nullable Duplex socket;

    protected @Nullable Listener listener;

    @Override
    public void setReading(boolean reading) {
        if (socket != null) {
            socket.setReading(reading);
        }
    }

    @Override
    public boolean isWritable() {
        return socket == null || socket.isWritable();
    }

    @Override
    public boolean isDelivering() {
        return socket != null && socket.isDelivering();
    }

    @Override
    public void write(ByteBuf bytes) {
        if (socket == null) {
            bytes.release();
        } else {
            socket.write(bytes);
        }
    }

    @Override
    public void endOutput() {
        if (socket != null) {
            socket.endOutput();
        }
    }

    @Override
    public void abort() {
        listener = null;
        if (socket != null) {
            socket.abort();
        }
    }

    @Override
    public void received(ByteBuf bytes) {
        if (listener == null) {
            bytes.release();
        } else {
            listener.received(bytes);
        }
    }

    @Override
    public void inputEnded() {
        if (listener != null) {
            listener.inputEnded();
        }
    }

    @Override
    public void drained() {
        if (listener != null) {
            listener.drained();
        }
    }

    @Override
    public void closed() {
        Listener last = listener;
        listener = null;
        if (last != null) {
            last.closed();
        }
    }
}
