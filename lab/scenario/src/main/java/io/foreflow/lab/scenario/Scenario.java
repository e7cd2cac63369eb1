package io.foreflow.lab.scenario;

import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.Setting;
import io.foreflow.common.settings.SettingsFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** A cluster, a night's jobs and what goes wrong during it, as a scenario file states them. */
public record Scenario(
        @Setting(value = "What reports call it.", byDefault = "scenario")
        String name,

        @Setting(value = "Decides task placement, sizes and fetch orders.", byDefault = "1", min = Long.MIN_VALUE)
        long seed,

        @Setting(value = "For `run` only: divides every byte count and byte rate.", byDefault = "1", min = 1)
        int scale,

        @Setting(value = "The hardware.", byDefault = "{}") Cluster cluster,

        @Setting(value = "How the job framework behaves.", byDefault = "{}")
        FetchPattern framework,

        @Setting(value = "The night's jobs.", min = 1) List<JobSpec> jobs,

        @Setting(value = "What goes wrong, and when.", byDefault = "[]")
        List<Event> events,

        @Setting("What really happened, in a scenario that was imported from logs.")
        Optional<Observed> observed) {

    /** About a day's work for one core. */
    private static final long BLOCKS_MAX = 10_000_000_000L;

    /** Throws {@link BadInputException}, naming the file, the line and the cause. */
    public static Scenario read(Path file) {
        return checked(SettingsFile.read(file, Scenario.class));
    }

    /** Reads text that is not in a file yet. Errors blame the given name. */
    public static Scenario read(Path name, String text) {
        return checked(SettingsFile.read(name, text, Scenario.class));
    }

    private static Scenario checked(SettingsFile<Scenario> settings) {
        new ScenarioCheck(settings).run();
        return settings.value();
    }

    /** Refuses a night that would keep the simulator busy for days. */
    public void requireSimulable(Path file) {
        long blocks = Workload.of(this).blocks();
        if (blocks > BLOCKS_MAX) {
            throw new BadInputException(file + ": too large: its jobs' maps times reducers make " + blocks
                    + " blocks, and the simulator takes " + BLOCKS_MAX);
        }
    }

    public Scenario withSeed(long otherSeed) {
        return new Scenario(name, otherSeed, scale, cluster, framework, jobs, events, observed);
    }
}
