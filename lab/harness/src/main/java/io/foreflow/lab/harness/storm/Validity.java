package io.foreflow.lab.harness.storm;

import io.foreflow.lab.harness.storm.outcome.Delays;
import io.foreflow.lab.harness.storm.outcome.Delays.Stage;
import java.util.Locale;
import java.util.Optional;

/**
 * Whether the load generator played the run that was asked for.
 *
 * @param loadLagMaxMs the most that it was late, in handing a fetch to its client or in any turn of a night
 */
record Validity(boolean valid, double loadLagMaxMs) {
    /** A storm must be placed within this, so a generator that is later breaks the promise by itself. */
    private static final double LAG_MAX_MS = 50;

    static Validity of(Delays storms, Optional<NightReport> night) {
        double lagMs = Math.max(
                storms.latencyTo(Stage.ANNOUNCED).max(),
                night.map(played -> played.loadLagMs().max()).orElse(0.0));
        return new Validity(lagMs <= LAG_MAX_MS, lagMs);
    }

    String describe() {
        String lag = String.format(
                Locale.ROOT, "the load generator was up to %.1f ms late, and may be %.0f", loadLagMaxMs, LAG_MAX_MS);
        return valid
                ? "valid: " + lag
                : "NOT VALID: " + lag + ". Times and lapses are only upper bounds. Use an idle machine, more"
                        + " machines, fewer --hosts or a longer --spread";
    }
}
