package io.foreflow.controller.node;

import io.foreflow.common.Spool;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.controller.raft.Replica;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "controller", description = "Run one replica of the controller.")
public final class ControllerCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The controller's settings.")
    private Path file;

    @Option(names = "--check", description = "Only check the settings, and that the directory fits them.")
    private boolean checks;

    @Option(names = "--check-here", description = "The same, and that this machine is among the peers.")
    private boolean checksHere;

    /** A replica that cannot go on exits, so that the others elect a leader and its supervisor may start it again. */
    @Override
    public Integer call() throws InterruptedException {
        Spool.installForLog();
        ControllerConfig config =
                SettingsFile.read(file, ControllerConfig.class).value();
        if (checks || checksHere) {
            (checksHere ? config.replica().onThisMachine() : config.replica()).checkDirectory();
            return 0;
        }
        ReloadedJobSetup jobs = new ReloadedJobSetup(file, config);
        jobs.start();
        HeapGrowth heap = new HeapGrowth();
        ControllerNode.LogStarter logs = (replica, network, machine, onFailure) ->
                Replica.start(replica, network, new PacedSnapshots(machine, heap::awaitRoom), onFailure);
        Throwable cause =
                new ControllerNode(config, logs, jobs, heap::expect).failure().join();
        LoggerFactory.getLogger(ControllerCommand.class).error("This replica cannot go on", cause);
        return 1;
    }
}
