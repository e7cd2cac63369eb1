package io.foreflow.agent.supervisor;

import io.foreflow.agent.server.AgentConfig;
import io.foreflow.agent.server.OwnAddresses;
import io.foreflow.common.BadInputException;
import io.foreflow.common.DiskAccess;
import io.foreflow.common.settings.Setting;
import io.foreflow.common.settings.SettingsFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** What a supervisor starts with: its file's settings or, if it refuses those, the last that worked. */
public record FirstSettings(AgentConfig config, LastSettings last) {
    /** The one key that is looked for in a file that is refused. */
    public record StateLine(
            @Setting("As in the agent's settings.") Path state) {}

    static FirstSettings find(Path file, Optional<Path> keep) {
        try {
            AgentConfig config = SettingsFile.read(file, AgentConfig.class).value();
            OwnAddresses.requireApart(config.gateway());
            return new FirstSettings(config, new LastSettings(keep.or(config::state)));
        } catch (BadInputException refusal) {
            LastSettings last = new LastSettings(keep.or(() -> stateIn(file)));
            if (last.parse().isEmpty()) {
                // A forwarder's will do, since nothing else keeps the ports served. Their text still says whose they
                // are.
                Handover.askForSettings(file).map(SettingsText::text).ifPresent(last::worked);
            }
            return new FirstSettings(last.parse().orElseThrow(() -> refusal).agent(), last);
        }
    }

    private static Optional<Path> stateIn(Path file) {
        try {
            return DiskAccess.inTime(() -> SettingsFile.salvage(file, "state", StateLine.class))
                    .map(StateLine::state);
        } catch (IOException | BadInputException e) {
            return Optional.empty();
        }
    }
}
