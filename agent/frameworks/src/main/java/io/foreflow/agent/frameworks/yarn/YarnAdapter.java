package io.foreflow.agent.frameworks.yarn;

import io.foreflow.agent.frameworks.Calls;
import io.foreflow.agent.frameworks.DeployedAdapter;
import io.foreflow.agent.frameworks.files.Deployment;
import io.foreflow.agent.frameworks.hadoop.HadoopAdapter;
import io.foreflow.agent.frameworks.hadoop.Traits;
import io.foreflow.agent.frameworks.spark.SparkAdapter;
import io.foreflow.agent.frameworks.tez.Tez;
import io.foreflow.common.plan.Observer;
import java.util.List;
import java.util.Optional;

/**
 * Spark, MapReduce and Tez under one NodeManager. They share its disks and one observer, and so one set of gates.
 */
public final class YarnAdapter extends DeployedAdapter {
    public static final List<Traits> ON_SHUFFLE_HANDLER = List.of(Traits.MAPREDUCE, Tez.TRAITS);

    private final DeployedAdapter spark;
    private final DeployedAdapter hadoop;

    public YarnAdapter(Deployment deployment, Observer observer) {
        super(deployment);
        this.spark = new SparkAdapter(deployment, observer);
        this.hadoop = new HadoopAdapter(deployment, observer, ON_SHUFFLE_HANDLER);
    }

    @Override
    public void watch() {
        spark.watch();
        hadoop.watch();
    }

    @Override
    public Optional<Calls> callsOf(String framework) {
        return spark.callsOf(framework).or(() -> hadoop.callsOf(framework));
    }

    @Override
    public int outputs() {
        return spark.outputs() + hadoop.outputs();
    }

    @Override
    public long unresolvedBlocks() {
        return spark.unresolvedBlocks() + hadoop.unresolvedBlocks();
    }
}
