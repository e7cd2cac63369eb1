package io.foreflow.agent.frameworks;

import io.foreflow.agent.frameworks.kubernetes.KubernetesSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Which framework runs on this host, and where it leaves its traces. */
public record FrameworkSettings(
        Framework name, List<Path> disks, List<Path> logs, Optional<KubernetesSettings> kubernetes) {

    public FrameworkSettings(Framework name, List<Path> disks, List<Path> logs) {
        this(name, disks, logs, Optional.empty());
    }
}
