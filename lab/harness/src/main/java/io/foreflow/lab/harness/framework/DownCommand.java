package io.foreflow.lab.harness.framework;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Ends the keeper, whose sandbox then removes every process and file. */
@Command(name = "down", description = "Stop the cluster that 'foreflow up' started, and delete its files.")
public final class DownCommand implements Callable<Integer> {
    @Mixin
    private LabDirectory state;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Optional<ProcessHandle> keeper = state.keeper();
        keeper.ifPresent(ProcessHandle::destroy);
        // The lock goes with the process, whether or not anybody reaps it.
        while (state.keeper().isPresent()) {
            Thread.sleep(50);
        }
        state.clear();
        System.out.println(keeper.isPresent() ? "The cluster is down." : "No cluster is up.");
        return 0;
    }
}
