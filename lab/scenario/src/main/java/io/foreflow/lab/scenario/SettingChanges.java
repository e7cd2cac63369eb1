package io.foreflow.lab.scenario;

import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.common.settings.SettingsWriter;
import io.foreflow.common.settings.Size;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** Options that change the {@code foreflow} policy's settings, to show what each part earns, as a picocli mixin. */
public final class SettingChanges {
    @Option(
            names = "--planner",
            split = ",",
            paramLabel = "KEY=VALUE",
            description = "Change a planner setting, such as paths=false or order=false.")
    private Map<String, String> planner = new LinkedHashMap<>();

    @Option(
            names = "--scheduler",
            split = ",",
            paramLabel = "KEY=VALUE",
            description = "Change a setting of the agents' scheduler, such as announce=arrivals for no prediction.")
    private Map<String, String> scheduler = new LinkedHashMap<>();

    public <T extends Record> T planner(Class<T> type) {
        return parse(planner, type, "--planner");
    }

    /** Takes the scenario's {@code agent_memory}. */
    public <T extends Record> T scheduler(Class<T> type, Size memory) {
        Map<String, String> keys = new LinkedHashMap<>(scheduler);
        keys.putIfAbsent("memory", memory.toString());
        return parse(keys, type, "--scheduler");
    }

    /** Goes through YAML, so that an option takes exactly the keys and values that a settings file does. */
    private static <T extends Record> T parse(Map<String, String> keys, Class<T> type, String option) {
        try {
            return SettingsFile.parse(SettingsWriter.toYaml(keys), type);
        } catch (BadInputException e) {
            String cause = String.valueOf(e.getMessage()).replace(" in the file", "");
            throw new BadInputException(cause.replaceFirst("^settings:\\d+", option), e);
        }
    }
}
