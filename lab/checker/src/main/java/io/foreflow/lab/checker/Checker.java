package io.foreflow.lab.checker;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Judges a run from what its nodes recorded at their edges. It shares no logic with the nodes. */
public final class Checker {
    private Checker() {}

    /** For a run on one machine. */
    public static Verdict judge(Path history) {
        return judge(history, Duration.ZERO);
    }

    /** {@code skew} is how far two nodes' wall clocks may differ. */
    public static Verdict judge(Path history, Duration skew) {
        Recording recording = Recording.read(history);
        VerdictBuilder findings = new VerdictBuilder();
        long skewUs = skew.toNanos() / 1000;
        Transfers transfers = new Transfers(recording);
        List<Fault> faults = Fault.allIn(recording);
        new EvidenceCheck(recording, faults, findings).run();
        new DurabilityCheck(recording, transfers, skewUs, findings).run();
        new EpochCheck(recording, skewUs, findings).run();
        new BytesCheck(recording, findings).run();
        new FallbackCheck(recording, transfers, faults, skewUs, findings).run();
        new ProgressCheck(recording, faults, findings).run();
        new ResumptionCheck(recording, faults, skewUs, findings).run();
        new PredictionCheck(recording, transfers, findings).run();
        return findings.verdict();
    }
}
