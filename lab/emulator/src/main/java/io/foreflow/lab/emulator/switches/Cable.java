package io.foreflow.lab.emulator.switches;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** The connection that stands for the cable to one neighbour. With none plugged in, packets are lost. */
final class Cable implements Port.Sink {
    private @Nullable Channel channel;
    private boolean cut;
    private boolean unflushed;

    /** A neighbour that has started again replaces its old connection. */
    void plug(Channel replacement) {
        if (channel != null) {
            channel.close();
        }
        channel = replacement;
    }

    boolean isPlugged() {
        return channel != null && channel.isActive();
    }

    void setCut(boolean losesEverything) {
        cut = losesEverything;
    }

    void setReading(boolean reading) {
        if (channel != null) {
            channel.config().setAutoRead(reading);
        }
    }

    @Override
    public boolean isReady() {
        return channel == null || cut || channel.isWritable() || !channel.isActive();
    }

    @Override
    public void accept(ByteBuf packet, long nowNanos) {
        if (channel == null || cut || !channel.isWritable()) {
            packet.release();
        } else {
            channel.write(packet, channel.voidPromise());
            unflushed = true;
        }
    }

    void flush() {
        if (unflushed && channel != null) {
            unflushed = false;
            channel.flush();
        }
    }
}
