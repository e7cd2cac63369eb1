package io.foreflow.agent.frameworks;

import io.foreflow.agent.frameworks.kubernetes.KubernetesSettings;
import io.foreflow.common.settings.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Which framework runs on this host, and where it leaves its traces. */
public record FrameworkSettings(
        @Setting(
                value =
                        "The framework that runs on this host. hadoop is MapReduce and Tez, and yarn adds Spark to them.",
                byDefault = "spark")
        Framework name,

        @Setting(
                value = "The framework's local directories, one for each disk. Disks are numbered in this order.",
                min = 1)
        List<Path> disks,

        @Setting(
                value = "Directories that hold task logs as APPLICATION/CONTAINER/FILE: a Spark worker's work"
                        + " directory, or YARN's log directories.",
                byDefault = "[]")
        List<Path> logs,

        @Setting("For executors that run [in pods](kubernetes.md). The logs are then the kubelet's, in /var/log/pods.")
        Optional<KubernetesSettings> kubernetes) {

    public FrameworkSettings(Framework name, List<Path> disks, List<Path> logs) {
        this(name, disks, logs, Optional.empty());
    }
}
