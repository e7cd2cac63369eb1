package io.foreflow.lab.emulator.forwarder;

import io.foreflow.agent.proxy.Forwarder;
import io.foreflow.agent.tunnel.LeafLink;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.SettingsFile;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code foreflow forwarder}. */
@Command(name = "forwarder", hidden = true, description = "Connect a lab host that has no agent to the fabric.")
public final class ForwarderCommand implements Callable<Integer> {
    @Option(names = "--config", paramLabel = "FILE", required = true, description = "The forwarder's settings.")
    private Path file;

    @Override
    public Integer call() throws InterruptedException {
        ForwarderConfig config = SettingsFile.read(file, ForwarderConfig.class).value();
        Topology topology = SettingsFile.read(config.topology(), Topology.class).value();
        Network network = Network.of(config.tls());
        try (Forwarder forwarder =
                new Forwarder(config.gateway(), topology, config.host(), network, LeafLink.over(network))) {
            forwarder.start(config.status());
            forwarder.loop().terminationFuture().await();
        }
        return 0;
    }
}
