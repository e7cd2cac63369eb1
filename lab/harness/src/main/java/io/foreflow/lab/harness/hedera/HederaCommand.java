package io.foreflow.lab.harness.hedera;

import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.common.status.StatusServer;
import io.foreflow.lab.baselines.Hedera;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "hedera", hidden = true, description = "Run the Hedera baseline's scheduler in a lab.")
public final class HederaCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The scheduler's settings.")
    private Path file;

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        SettingsFile<HederaConfig> settings = SettingsFile.read(file, HederaConfig.class);
        HederaConfig config = settings.value();
        Topology topology = SettingsFile.read(config.topology(), Topology.class).value();
        if (config.leaves().size() != topology.countRacks()) {
            throw settings.errorAt("leaves needs one address for each rack", "leaves");
        }
        config.leaves().forEach(Network.PLAIN::requireAllowed);
        EventLoop loop = Network.eventLoops("hedera", 1).next();
        HederaLoop hedera = new HederaLoop(topology, config, loop);
        try (StatusServer status = new StatusServer()) {
            status.health(loop, hedera::hearsAll).listen(Optional.of(config.status()), Network.PLAIN, Optional.empty());
            loop.scheduleAtFixedRate(hedera::runRound, 0, Hedera.ROUND_NANOS, TimeUnit.NANOSECONDS)
                    .get();
        }
        return 0;
    }
}
