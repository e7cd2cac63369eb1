package io.foreflow.adapters;

import io.foreflow.adapters.hadoop.HadoopAdapter;
import io.foreflow.adapters.spark.SparkAdapter;
import io.foreflow.core.model.MapOutput;
import io.foreflow.core.model.Shuffle;
import io.foreflow.core.plan.Observer;
import java.util.concurrent.Executor;

/** Opens the adapter that the settings name. */
public final class Adapters {
    private static final Observer NOBODY = new Observer() {
        @Override
        public void outputWritten(MapOutput output, long nowNanos) {}

        @Override
        public void outputRemoved(MapOutput output, long nowNanos) {}

        @Override
        public void reducerSeen(Shuffle shuffle, int firstPartition, int endPartition, long nowNanos) {}
    };

    private Adapters() {}

    /**
     * The observer hears of each output before any request names it, and is given {@link System#nanoTime}.
     *
     * @param loop the single thread that owns the adapter and all of its conversations
     */
    public static Adapter open(FrameworkSettings settings, Executor loop, Observer observer) {
        return switch (settings.name()) {
            case SPARK -> new SparkAdapter(settings, loop, observer);
            case HADOOP -> new HadoopAdapter(settings, loop, observer);
        };
    }

    /** For a proxy that only {@linkplain Adapter#serve serves}. */
    public static Adapter open(FrameworkSettings settings, Executor loop) {
        return open(settings, loop, NOBODY);
    }
}
