package io.foreflow.lab.scenario;

import io.foreflow.common.settings.Setting;
import io.foreflow.common.settings.SettingsFile;
import java.nio.file.Path;
import java.util.List;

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
        List<Event> events) {

    /** Throws {@link io.foreflow.common.BadInputException}, naming the file, the line and the cause. */
    public static Scenario read(Path file) {
        SettingsFile<Scenario> settings = SettingsFile.read(file, Scenario.class);
        new ScenarioCheck(settings).run();
        return settings.value();
    }

    public Scenario withSeed(long otherSeed) {
        return new Scenario(name, otherSeed, scale, cluster, framework, jobs, events);
    }
}
