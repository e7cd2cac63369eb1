package io.foreflow.common.status;

import io.foreflow.wire.WaitTimes;

/**
 * For how long reducers had a fetch open at an agent, in seconds, added up over reducers and hosts. A reducer may compute
 * meanwhile, or wait for several hosts at once, so the total is the most that faster answers could save
 * it. The framework's own fetch wait time also counts connecting.
 *
 * @param heldS while the agent kept the request from the shuffle service, or slowed its answer
 * @param readingS while the shuffle service had the request, which is mostly the disk's time
 * @param sendingS while the network or the reducer itself took no more bytes
 * @param untimedBytes of fetches that the times leave out, since only a service's log told of them
 */
public record Waits(double heldS, double readingS, double sendingS, long untimedBytes) {
    public static final Waits NONE = new Waits(0, 0, 0, 0);

    public static Waits of(WaitTimes wire) {
        return new Waits(
                wire.getHeldMicros() / 1e6,
                wire.getReadingMicros() / 1e6,
                wire.getSendingMicros() / 1e6,
                wire.getUntimedBytes());
    }

    public Waits plus(Waits other) {
        return new Waits(
                heldS + other.heldS,
                readingS + other.readingS,
                sendingS + other.sendingS,
                untimedBytes + other.untimedBytes);
    }

    public double totalS() {
        return heldS + readingS + sendingS;
    }
}
