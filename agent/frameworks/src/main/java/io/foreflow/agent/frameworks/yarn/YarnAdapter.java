package io.foreflow.agent.frameworks.yarn;

import io.foreflow.agent.frameworks.Adapter;
import io.foreflow.agent.frameworks.Calls;
import io.foreflow.agent.frameworks.files.Deployment;
import io.foreflow.agent.frameworks.files.TaskFiles;
import io.foreflow.agent.frameworks.hadoop.HadoopAdapter;
import io.foreflow.agent.frameworks.spark.SparkAdapter;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.plan.Observer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Spark and MapReduce under one NodeManager. They share its disks and one observer, and so one set of gates.
 */
public final class YarnAdapter implements Adapter {
    private final Deployment deployment;
    private final Adapter spark;
    private final Adapter hadoop;

    public YarnAdapter(Deployment deployment, Observer observer) {
        this.deployment = deployment;
        this.spark = new SparkAdapter(deployment, observer);
        this.hadoop = new HadoopAdapter(deployment, observer);
    }

    @Override
    public void watch() {
        spark.watch();
        hadoop.watch();
    }

    @Override
    public void gatherFor(long nanos) {
        deployment.gatherFor(nanos);
    }

    @Override
    public Optional<Calls> callsOf(String framework) {
        return spark.callsOf(framework).or(() -> hadoop.callsOf(framework));
    }

    @Override
    public Path fileOf(MapOutput output) {
        // Both kinds of output know their own file.
        return spark.fileOf(output);
    }

    @Override
    public List<TaskFiles> taskFiles() {
        return spark.taskFiles();
    }

    @Override
    public Sight sight() {
        Sight one = spark.sight();
        Sight other = hadoop.sight();
        return new Sight(
                one.outputs() + other.outputs(),
                one.unresolvedBlocks() + other.unresolvedBlocks(),
                deployment.rescans(),
                deployment.limits().recent());
    }

    @Override
    public void close() {
        deployment.close();
    }
}
