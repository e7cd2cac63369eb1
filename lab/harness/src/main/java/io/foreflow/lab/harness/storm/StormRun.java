package io.foreflow.lab.harness.storm;

import io.foreflow.lab.harness.storm.StormRunner.Result;
import io.foreflow.lab.harness.storm.outcome.Latency;
import java.util.List;
import java.util.Optional;

/**
 * All that one run has measured.
 *
 * @param atEnd how things stood after the last storm, or after the night
 * @param faults what went wrong that belongs to no storm
 */
record StormRun(
        Result atRest,
        List<Result> storms,
        Result atEnd,
        Optional<NightReport> night,
        Optional<Latency> calmReducersPlaced,
        Optional<Cores> cores,
        List<String> faults) {}
