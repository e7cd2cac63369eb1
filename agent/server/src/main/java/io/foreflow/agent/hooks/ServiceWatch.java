package io.foreflow.agent.hooks;

import io.foreflow.agent.session.Session;
import it.unimi.dsi.fastutil.objects.Reference2LongMap;
import it.unimi.dsi.fastutil.objects.Reference2LongOpenHashMap;
import java.util.Optional;

/**
 * Notices a shuffle service that has frozen or ended, which shows in no fetch, since only its hook tells of those. No round
 * of renewals counts for longer than it should take, so that a pause of the agent's own is blamed on nobody.
 */
final class ServiceWatch {
    private static final int SILENCE_SECONDS = 30;
    private static final long SILENCE_NANOS = SILENCE_SECONDS * 1_000_000_000L;

    private final Reference2LongMap<Hook> heardNanos = new Reference2LongOpenHashMap<>();
    private long roundEndedNanos;
    private long countedNanos;
    private long leftNanos = Long.MAX_VALUE;

    void roundEnded(long nowNanos) {
        countedNanos += Math.max(0, Math.min(nowNanos - roundEndedNanos, Session.RESTING_TICK_NANOS));
        roundEndedNanos = nowNanos;
    }

    /** A server of a trusted user has started. Until an executor registers, a service looks like any other. */
    void started() {
        leftNanos = Long.MAX_VALUE;
    }

    void alive(Hook service) {
        heardNanos.put(service, countedNanos);
        started();
    }

    void left(Hook hook) {
        if (heardNanos.keySet().remove(hook) && heardNanos.isEmpty()) {
            leftNanos = countedNanos;
        }
    }

    Optional<String> problem() {
        if (countedNanos - leftNanos >= SILENCE_NANOS) {
            return Optional.of("the shuffle service has ended, or has started again without its hook");
        }
        return heardNanos.values().longStream().anyMatch(heard -> countedNanos - heard >= SILENCE_NANOS)
                ? Optional.of("the shuffle service's process has stood still for " + SILENCE_SECONDS + " s")
                : Optional.empty();
    }
}
