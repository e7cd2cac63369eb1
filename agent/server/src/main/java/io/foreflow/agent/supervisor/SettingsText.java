package io.foreflow.agent.supervisor;

import io.foreflow.agent.server.HostSettings;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.common.settings.SettingsWriter;

/** A worker's settings as they pass between processes, which may be of releases that know other keys. */
record SettingsText(String text) {
    /** A comment, so that every release can parse the settings after it. */
    private static final String FORWARDED = "# Only forwarded\n";

    /** The settings that a process is judged against, and falls back on. */
    record Parsed(HostSettings settings, boolean onlyForwarded) {}

    static SettingsText of(WorkerRole role, HostSettings settings) {
        return new SettingsText((role == WorkerRole.FORWARDER ? FORWARDED : "") + SettingsWriter.toYaml(settings));
    }

    /** Whether they are a forwarder's, so that no agent may ever have served with them. */
    boolean onlyForwarded() {
        return text.startsWith(FORWARDED);
    }

    Parsed parse() {
        return new Parsed(SettingsFile.parse(text, HostSettings.class), onlyForwarded());
    }
}
