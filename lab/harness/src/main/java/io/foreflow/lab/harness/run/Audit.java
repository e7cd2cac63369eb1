package io.foreflow.lab.harness.run;

import io.foreflow.lab.checker.Checker;
import io.foreflow.lab.checker.Verdict;
import io.foreflow.lab.harness.cluster.Figures.Findings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What a finished run's history says about it. */
public final class Audit {
    private Audit() {}

    /** Adds to what the workload found. {@code skew} is how far two nodes' wall clocks may differ. */
    public static Findings of(Path history, Duration skew, Findings workload) {
        Verdict verdict = Checker.judge(history, skew);
        Map<String, Number> counts = new TreeMap<>(workload.counts());
        counts.putAll(verdict.evidence());
        return new Findings(
                verdict.fallbackMaxMs(),
                Stream.concat(workload.violations().stream(), verdict.violations().stream())
                        .toList(),
                counts);
    }
}
