package io.foreflow.controller.node;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusClient;
import io.foreflow.common.tls.TlsFiles;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The chart's readiness probe. A kubelet cannot ask {@code /health} itself, since it has no client certificate. */
@Command(name = "ready", hidden = true, description = "Exit with 1 unless this machine's controller is healthy.")
public final class ReadyCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The controller's settings.")
    private Path file;

    @Override
    public Integer call() {
        SettingsFile<ControllerConfig> settings = SettingsFile.read(file, ControllerConfig.class);
        Address status = settings.value().status().orElseThrow(() -> settings.errorAt("this needs the key 'status'"));
        try (StatusClient client = new StatusClient(Network.of(certificateOf(settings.value())))) {
            Reply reply = client.get(status, "/health")
                    .exceptionally(failure -> Reply.text(503, StatusClient.describe(failure)))
                    .join();
            System.out.println(reply.body().strip());
            return reply.code() == Reply.OK ? 0 : 1;
        }
    }

    /** The replica's own, which renews itself as the operator's does not. */
    private static Optional<TlsFiles> certificateOf(ControllerConfig config) {
        NodeId self = new NodeId(
                NodeId.Role.CONTROLLER, config.replica().onThisMachine().id());
        TlsFiles own = TlsFiles.in(config.replica().directory(), self.toString());
        return config.join()
                .map(join -> new TlsFiles(join.authority(), own.certificate(), own.key()))
                .or(config::tls);
    }
}
