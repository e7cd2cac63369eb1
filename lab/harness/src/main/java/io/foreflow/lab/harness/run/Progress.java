package io.foreflow.lab.harness.run;

import io.foreflow.lab.harness.night.NightOutcome;
import io.foreflow.lab.scenario.Policy;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Locale;

/** Tells the user how one policy's run is going. */
public final class Progress {
    private static final Duration INTERVAL = Duration.ofSeconds(10);

    private final Policy policy;
    private final PrintStream out;
    private Duration next = INTERVAL;

    public Progress(Policy policy, PrintStream out) {
        this.policy = policy;
        this.out = out;
    }

    public void say(String news) {
        out.println(policy + ": " + news);
    }

    public void say(Duration elapsed, String news) {
        say(String.format(Locale.ROOT, "%6.1f s  %s", (double) elapsed.toMillis() / 1e3, news));
    }

    /** Call it often: it speaks only now and then, and at the end. Returns whether the night is over. */
    public boolean show(Duration elapsed, NightOutcome outcome) {
        if (elapsed.compareTo(next) >= 0 || outcome.jobsLeft() == 0) {
            next = next.plus(INTERVAL);
            say(
                    elapsed,
                    outcome.jobs().size() + " of " + (outcome.jobs().size() + outcome.jobsLeft()) + " jobs ended, "
                            + Math.round(100 * outcome.fetchedShare()) + "% of the bytes fetched");
        }
        return outcome.jobsLeft() == 0;
    }
}
