package io.foreflow.lab.scenario;

import io.foreflow.common.settings.Setting;
import io.foreflow.common.settings.Share;
import java.time.Duration;
import java.util.Locale;

/** What really happened on the night that a scenario was imported from, against which a simulation can be judged. */
public record Observed(
        @Setting("From the first stage's submission to the last task's end.")
        Duration span,

        @Setting("The share of the tasks' run time that they waited for fetches.")
        Share fetchWait) {

    /** Tasks' times are drawn within 10%, and the driver's own time is left out. */
    private static final double TOLERATED_RATIO = 1.25;

    /** Whether a simulation of the framework alone is close enough to the real night for its gains to mean anything. */
    public boolean resembles(double makespanSeconds) {
        return makespanSeconds <= spanSeconds() * TOLERATED_RATIO && spanSeconds() <= makespanSeconds * TOLERATED_RATIO;
    }

    /** For people: the figures, and the gain that they allow. */
    public String summary() {
        double share = fetchWait.fraction();
        return String.format(
                Locale.ROOT,
                "The real night took %.1f s, and its tasks waited for fetches for %.1f%% of their time."
                        + " With no wait at all they would be %.2f times as fast.",
                spanSeconds(),
                100 * share,
                1 / (1 - share));
    }

    private double spanSeconds() {
        return span.toMillis() / 1e3;
    }
}
