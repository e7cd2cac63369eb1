package io.foreflow.agent.frameworks;

import io.foreflow.agent.frameworks.files.Deployment;
import io.foreflow.agent.frameworks.files.IndexedOutput;
import io.foreflow.agent.frameworks.files.Limit;
import io.foreflow.agent.frameworks.files.TaskFiles;
import io.foreflow.agent.frameworks.files.Volume;
import io.foreflow.common.model.MapOutput;
import java.nio.file.Path;
import java.util.List;

/** What every adapter leaves to the {@link Deployment} through which it reaches its files. */
public abstract class DeployedAdapter implements Adapter {
    protected final Deployment deployment;

    protected DeployedAdapter(Deployment deployment) {
        this.deployment = deployment;
    }

    public abstract int outputs();

    public abstract long unresolvedBlocks();

    @Override
    public final void gatherFor(long nanos) {
        deployment.gatherFor(nanos);
    }

    @Override
    public final Path fileOf(MapOutput output) {
        return ((IndexedOutput) output).dataFile();
    }

    @Override
    public final List<TaskFiles> taskFiles() {
        return deployment.disks().stream().map(Volume::taskFiles).toList();
    }

    @Override
    public final void reached(String application, Limit limit) {
        deployment.limits().add(application, limit);
    }

    @Override
    public final Sight sight() {
        return new Sight(
                outputs(),
                unresolvedBlocks(),
                deployment.rescans(),
                deployment.limits().recent());
    }

    @Override
    public final void close() {
        deployment.close();
    }
}
