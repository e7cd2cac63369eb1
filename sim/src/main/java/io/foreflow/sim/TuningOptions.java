package io.foreflow.sim;

import io.foreflow.core.BadInputException;
import io.foreflow.core.settings.SettingsFile;
import io.foreflow.core.settings.SettingsWriter;
import io.foreflow.planner.ClusterPlanner;
import io.foreflow.planner.PlannerSettings;
import io.foreflow.scheduler.SchedulerSettings;
import io.foreflow.sim.policy.Tuning;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** Options that change the {@code foreflow} policy, to show what each of its parts earns. */
final class TuningOptions {
    private static final Duration LATENCY_MAX = Duration.ofHours(1);

    @Option(
            names = "--controller-latency",
            paramLabel = "TIME",
            description = "From an agent's message until the controller's answer is back. Default: 10ms.")
    private Duration controllerLatency = Tuning.DEFAULT.controllerLatency();

    @Option(
            names = "--planner",
            split = ",",
            paramLabel = "KEY=VALUE",
            description = "Changes a planner setting, such as paths=false, order=false or rate_caps=false.")
    private Map<String, String> planner = new LinkedHashMap<>();

    @Option(
            names = "--scheduler",
            split = ",",
            paramLabel = "KEY=VALUE",
            description = "Changes a setting of the agents' scheduler, such as announce=arrivals for no prediction.")
    private Map<String, String> scheduler = new LinkedHashMap<>();

    Tuning tuning() {
        if (controllerLatency.compareTo(LATENCY_MAX) > 0) {
            throw new BadInputException("--controller-latency may be an hour at most");
        }
        PlannerSettings plannerSettings = parse(planner, PlannerSettings.class, "--planner");
        return new Tuning(controllerLatency, topology -> new ClusterPlanner(plannerSettings, topology), memory -> {
            Map<String, String> keys = new LinkedHashMap<>(scheduler);
            keys.putIfAbsent("memory", memory.toString());
            return parse(keys, SchedulerSettings.class, "--scheduler");
        });
    }

    /** Goes through YAML, so that an option takes exactly the keys and values that a settings file does. */
    private static <T extends Record> T parse(Map<String, String> keys, Class<T> type, String option) {
        try {
            return SettingsFile.parse(SettingsWriter.toYaml(keys), type);
        } catch (BadInputException e) {
            throw new BadInputException(String.valueOf(e.getMessage()).replaceFirst("^settings:\\d+", option), e);
        }
    }
}
