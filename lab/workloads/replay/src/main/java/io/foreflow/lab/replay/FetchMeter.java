package io.foreflow.lab.replay;

import io.foreflow.lab.contract.Message.Pulse;
import java.util.concurrent.atomic.AtomicLong;

/** What a host's tasks have seen since it last told the driver. Safe from any thread. */
final class FetchMeter {
    private final AtomicLong bytes = new AtomicLong();
    private final AtomicLong retries = new AtomicLong();
    private final AtomicLong waitMaxNanos = new AtomicLong();
    private final AtomicLong fetchMaxNanos = new AtomicLong();
    private final AtomicLong lateMaxNanos = new AtomicLong();

    void fetched(long sizeBytes, long tookNanos) {
        bytes.addAndGet(sizeBytes);
        fetchMaxNanos.accumulateAndGet(tookNanos, Math::max);
    }

    void wentWithoutPayload(long nanos) {
        if (nanos > waitMaxNanos.get()) {
            waitMaxNanos.accumulateAndGet(nanos, Math::max);
        }
    }

    void retried() {
        retries.incrementAndGet();
    }

    /** Writing a map's output took this much longer than the task was meant to. */
    void mapWasLate(long nanos) {
        lateMaxNanos.accumulateAndGet(nanos, Math::max);
    }

    Pulse take() {
        return new Pulse(
                bytes.getAndSet(0),
                retries.getAndSet(0),
                waitMaxNanos.getAndSet(0),
                fetchMaxNanos.getAndSet(0),
                lateMaxNanos.getAndSet(0));
    }
}
