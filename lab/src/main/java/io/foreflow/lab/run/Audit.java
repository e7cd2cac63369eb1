package io.foreflow.lab.run;

import io.foreflow.lab.cluster.Figures.Findings;
import io.foreflow.lab.night.Outcome;
import java.nio.file.Path;

/** What a finished run's history says about it. */
public final class Audit {
    private Audit() {}

    public static Findings of(Path history, Outcome outcome) {
        return new Findings(null, outcome.violations(), outcome.counts());
    }
}
