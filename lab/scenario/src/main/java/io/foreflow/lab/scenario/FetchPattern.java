package io.foreflow.lab.scenario;

import io.foreflow.common.settings.Setting;
import java.time.Duration;

/** How a scenario's job framework launches reducers and fetches. */
public record FetchPattern(
        @Setting(value = "Fetches that one reducer keeps open.", byDefault = "5", min = 1, max = 10_000)
        int parallelFetches,

        @Setting(value = "The share of a job's maps that finish before its reducers launch.", byDefault = "1", max = 1)
        double slowstart,

        @Setting(value = "From a reducer's first log line to its first fetch.", byDefault = "12ms")
        Duration launchDelay,

        @Setting(value = "For `simulate` only: whose requests, timeouts and retries it plays.", byDefault = "spark")
        Fetcher fetcher) {

    /** How many of a job's maps must have finished before its reducers ask for slots. */
    public int mapsBeforeReducers(int maps) {
        // The margin keeps 0.07 * 100 from rounding up to 8.
        return (int) Math.ceil(slowstart * maps - 1e-9);
    }
}
