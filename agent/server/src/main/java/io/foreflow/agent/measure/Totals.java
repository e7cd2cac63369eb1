package io.foreflow.agent.measure;

import io.foreflow.wire.TrafficCounts;
import io.foreflow.wire.WaitTimes;

/** Running sums of bytes and waits, for one shuffle or for the whole host. */
final class Totals {
    final long[] waitNanos = new long[Wait.values().length];
    long managedBytes;
    long observedBytes;
    long passThroughBytes;
    long unlabelledBytes;
    long readAheadBytes;
    long untimedBytes;

    void fetched(long bytes, boolean managed, boolean readAhead) {
        managedBytes += managed ? bytes : 0;
        observedBytes += managed ? 0 : bytes;
        readAheadBytes += readAhead ? bytes : 0;
    }

    TrafficCounts traffic() {
        return TrafficCounts.newBuilder()
                .setManagedBytes(managedBytes)
                .setObservedBytes(observedBytes)
                .setPassThroughBytes(passThroughBytes)
                .setUnlabelledBytes(unlabelledBytes)
                .build();
    }

    WaitTimes waits() {
        return WaitTimes.newBuilder()
                .setUntimedBytes(untimedBytes)
                .setHeldMicros(waitNanos[Wait.HELD.ordinal()] / 1000)
                .setReadingMicros(waitNanos[Wait.READING.ordinal()] / 1000)
                .setSendingMicros(waitNanos[Wait.SENDING.ordinal()] / 1000)
                .build();
    }
}
