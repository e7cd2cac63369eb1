package io.foreflow.agent.measure;

import io.foreflow.common.model.Shuffle;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Times a connection whose messages cannot be told apart. A server speaks only when it has been asked, so any stretch
 * that ends in bytes from the server was a wait. An exchange, which stands in for a fetch, runs from the client's bytes
 * to the server's last before the client speaks again.
 */
final class EncryptedExchanges {
    private static final Wait[] WAITS = Wait.values();

    private final FetchMeter host;
    private final String accountName;
    /** Time since the server's last bytes, by {@link Wait}. It counts only if more bytes follow. */
    private final long[] unconfirmedNanos = new long[WAITS.length];

    private Wait pace;
    private long paceSinceNanos;
    private long bookedNanos;
    private boolean unanswered;
    private long exchangeNanos;
    private long exchangeHeldNanos;

    EncryptedExchanges(FetchMeter host, String application, Wait pace, long nowNanos) {
        this.host = host;
        this.accountName = Shuffle.encryptedName(application);
        this.pace = pace;
        this.paceSinceNanos = nowNanos;
        this.bookedNanos = nowNanos;
    }

    void pacedBy(Wait wait, long nowNanos) {
        sample(nowNanos);
        pace = wait;
        paceSinceNanos = nowNanos;
    }

    void asked(long nowNanos) {
        if (!unanswered) {
            unanswered = true;
            endExchange();
            sample(nowNanos);
            // The server may have had nothing to send. Had the agent stopped reading it, there was more to come.
            unconfirmedNanos[Wait.READING.ordinal()] = 0;
        }
    }

    void answered(long bytes, long nowNanos) {
        sample(nowNanos);
        unanswered = false;
        ShuffleAccount account = host.account(accountName, nowNanos);
        account.totals.encryptedBytes += bytes;
        host.totals.encryptedBytes += bytes;
        for (Wait wait : WAITS) {
            host.waited(account, wait, ShuffleAccount.NO_DISK, unconfirmedNanos[wait.ordinal()], nowNanos);
            exchangeNanos += unconfirmedNanos[wait.ordinal()];
        }
        exchangeHeldNanos += unconfirmedNanos[Wait.HELD.ordinal()];
        Arrays.fill(unconfirmedNanos, 0);
    }

    void endExchange() {
        if (exchangeNanos > 0) {
            host.encrypted.fetch().record(exchangeNanos, TimeUnit.NANOSECONDS);
            host.encrypted.hold().record(exchangeHeldNanos, TimeUnit.NANOSECONDS);
            exchangeNanos = 0;
            exchangeHeldNanos = 0;
        }
    }

    void sample(long nowNanos) {
        unconfirmedNanos[pace.ordinal()] += Math.max(0, nowNanos - bookedNanos);
        bookedNanos = nowNanos;
        if (pace == Wait.HELD) {
            host.held(nowNanos - paceSinceNanos);
        }
    }
}
