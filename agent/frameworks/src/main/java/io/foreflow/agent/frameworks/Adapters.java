package io.foreflow.agent.frameworks;

import io.foreflow.agent.frameworks.files.Deployment;
import io.foreflow.agent.frameworks.files.Quota;
import io.foreflow.agent.frameworks.hadoop.HadoopAdapter;
import io.foreflow.agent.frameworks.spark.Layout;
import io.foreflow.agent.frameworks.spark.SparkAdapter;
import io.foreflow.agent.frameworks.yarn.YarnAdapter;
import io.foreflow.common.plan.Observer;
import java.util.concurrent.Executor;

/** Opens the adapter that the settings name. */
public final class Adapters {

    private Adapters() {}

    /**
     * The observer hears of each output before any request names it, and is given {@link System#nanoTime}.
     *
     * @param loop the single thread that owns the adapter
     */
    public static Adapter open(FrameworkSettings settings, Executor loop, Observer observer) {
        Deployment deployment = Deployment.offLoop(settings.disks(), settings.logs(), loop, new Quota());
        return switch (settings.name()) {
            case SPARK ->
                new SparkAdapter(
                        deployment,
                        observer,
                        settings.kubernetes()
                                .<Layout>map(kubernetes -> kubernetes.layout().loggingTo(settings.logs()))
                                .orElse(Layout.HOST));
            case HADOOP -> new HadoopAdapter(deployment, observer, YarnAdapter.ON_SHUFFLE_HANDLER);
            case YARN -> new YarnAdapter(deployment, observer);
        };
    }
}
