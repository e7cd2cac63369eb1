package io.foreflow.hook.protocol;

import java.nio.ByteBuffer;

/** Writes orders as frames, from any thread, and reads them back. Released hooks outlive agents, so only append. */
public final class OrderCodec implements Orders {
    private static final byte WELCOME = 1;
    private static final byte RENEW = 2;
    private static final byte RELEASE = 3;
    private static final byte MARK = 4;
    private static final byte DATE = 5;
    private static final byte PROBE = 6;

    private final Outbox outbox;

    public OrderCodec(Outbox outbox) {
        this.outbox = outbox;
    }

    /** Passes one frame on. It skips a type that it does not know, and fields beyond those that it does. */
    public static void decode(ByteBuffer in, Orders to) {
        switch (in.get()) {
            case WELCOME:
                to.welcome(in.getInt(), in.getInt(), in.getInt());
                break;
            case RENEW:
                to.renew(in.get() != 0, in.getInt(), in.getInt());
                break;
            case RELEASE:
                to.release(in.getLong(), in.getInt());
                break;
            case MARK:
                to.mark(in.getLong(), in.getInt());
                break;
            case PROBE:
                to.probe();
                break;
            case DATE:
                to.date(in.getLong());
                break;
            default:
                break;
        }
    }

    @Override
    public void welcome(int version, int quietMillis, int limitMillis) {
        outbox.add(new Fields(WELCOME).put(version).put(quietMillis).put(limitMillis));
    }

    @Override
    public void date(long sentNanos) {
        outbox.add(new Fields(DATE).put(sentNanos));
    }

    @Override
    public void probe() {
        outbox.add(new Fields(PROBE));
    }

    @Override
    public void renew(boolean hold, int gatherMillis, int marksMillis) {
        outbox.add(new Fields(RENEW).put(hold).put(gatherMillis).put(marksMillis));
    }

    @Override
    public void release(long stream, int chunk) {
        outbox.add(new Fields(RELEASE).put(stream).put(chunk));
    }

    @Override
    public void mark(long connection, int dscp) {
        outbox.add(new Fields(MARK).put(connection).put(dscp));
    }
}
