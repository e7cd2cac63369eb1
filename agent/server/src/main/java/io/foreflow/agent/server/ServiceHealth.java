package io.foreflow.agent.server;

import java.util.concurrent.TimeUnit;

/** Whether this host's shuffle service answers what it is asked. */
final class ServiceHealth {
    private static final int SILENCE_SECONDS = 30;

    private long sentBytes = -1;
    private long readingMicros;
    private long answeringNanos;
    private boolean stands;

    /**
     * Takes the host's running totals, about once a second. If the service's reads are stuck, the time that reducers wait
     * for it grows while its bytes do not.
     */
    void sampled(long sentBytes, long readingMicros, long nowNanos) {
        if (sentBytes != this.sentBytes || readingMicros == this.readingMicros) {
            answeringNanos = nowNanos;
        }
        this.sentBytes = sentBytes;
        this.readingMicros = readingMicros;
        stands = nowNanos - answeringNanos >= TimeUnit.SECONDS.toNanos(SILENCE_SECONDS);
    }

    /** Empty if all is well. The words are the same on every host, so that the live page can group them. */
    String problem() {
        return stands ? "the shuffle service has answered nothing for " + SILENCE_SECONDS + " s" : "";
    }
}
