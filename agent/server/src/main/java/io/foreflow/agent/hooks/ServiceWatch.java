package io.foreflow.agent.hooks;

import io.foreflow.agent.session.Session;
import it.unimi.dsi.fastutil.objects.Reference2LongMap;
import it.unimi.dsi.fastutil.objects.Reference2LongOpenHashMap;
import java.util.Optional;

/**
 * Notices a shuffle service that has frozen or ended, which shows in no fetch, since only its hook tells of those. Time is
 * counted in rounds of renewals, so that a pause of the agent's own is blamed on nobody.
 */
final class ServiceWatch {
    private static final int SILENCE_SECONDS = 30;
    private static final long SILENCE_ROUNDS = SILENCE_SECONDS * 1_000_000_000L / Session.TICK_NANOS;

    private final Reference2LongMap<Hook> heardInRound = new Reference2LongOpenHashMap<>();
    private long round;
    private long leftInRound = Long.MAX_VALUE;

    void roundEnded() {
        round++;
    }

    /** A server of a trusted user has started. Until an executor registers, a service looks like any other. */
    void started() {
        leftInRound = Long.MAX_VALUE;
    }

    void alive(Hook service) {
        heardInRound.put(service, round);
        started();
    }

    void left(Hook hook) {
        if (heardInRound.keySet().remove(hook) && heardInRound.isEmpty()) {
            leftInRound = round;
        }
    }

    Optional<String> problem() {
        if (round - leftInRound >= SILENCE_ROUNDS) {
            return Optional.of("the shuffle service has ended, or has started again without its hook");
        }
        return heardInRound.values().longStream().anyMatch(heard -> round - heard >= SILENCE_ROUNDS)
                ? Optional.of("the shuffle service's process has stood still for " + SILENCE_SECONDS + " s")
                : Optional.empty();
    }
}
