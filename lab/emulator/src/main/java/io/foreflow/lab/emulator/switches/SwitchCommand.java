package io.foreflow.lab.emulator.switches;

import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.SettingsFile;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "switch", description = "Run one emulated leaf or spine switch.")
public final class SwitchCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The switch's settings.")
    private Path file;

    @Override
    public Integer call() throws InterruptedException {
        SettingsFile<SwitchConfig> settings = SettingsFile.read(file, SwitchConfig.class);
        SwitchConfig config = settings.value();
        Topology topology = SettingsFile.read(config.topology(), Topology.class).value();
        boolean leaf = config.tier() == SwitchConfig.Tier.LEAF;
        int count = leaf ? topology.countRacks() : topology.spines();
        if (config.index() >= count) {
            throw settings.errorAt("index must be under " + count + ", to be in the topology", "index");
        }
        int spines = leaf ? topology.spines() : 0;
        if (config.spines().size() != spines) {
            throw settings.errorAt(config.node() + " needs " + spines + " addresses under spines", "spines");
        }
        SwitchNode node = SwitchNode.start(config, topology);
        LoggerFactory.getLogger(SwitchCommand.class).info("{} is serving on {}", config.node(), node.address());
        Runtime.getRuntime().addShutdownHook(new Thread(node::close));
        Thread.currentThread().join();
        return 0;
    }
}
