package io.foreflow.agent.frameworks.kubernetes;

import io.foreflow.common.kubernetes.ApiServer;
import io.foreflow.common.settings.Setting;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Where the agent learns of pods. */
public record KubernetesSettings(
        @Setting(
                value =
                        "The kubelet's directory of pods. List it among the disks too, if shuffles go to emptyDir volumes.",
                byDefault = "/var/lib/kubelet/pods")
        Path pods,

        @Setting("The API server, which says on which node each executor's address is.")
        Optional<ApiServer> api) {

    public Pods layout() {
        return new Pods(pods.toAbsolutePath(), List.of());
    }
}
