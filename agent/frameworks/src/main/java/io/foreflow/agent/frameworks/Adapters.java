package io.foreflow.agent.frameworks;

import io.foreflow.agent.frameworks.files.Lookups;
import io.foreflow.agent.frameworks.hadoop.HadoopAdapter;
import io.foreflow.agent.frameworks.spark.SparkAdapter;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.plan.Observer;
import java.time.Duration;
import java.util.concurrent.Executor;

/** Opens the adapter that the settings name. */
public final class Adapters {
    /** Then the requests that wait for a lookup pass ungated. */
    private static final Duration LOOKUP_LIMIT = Duration.ofSeconds(5);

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
        return open(settings, loop, Lookups.offLoop(loop, LOOKUP_LIMIT), observer);
    }

    /** For a proxy that only {@linkplain Adapter#serve serves}. It reads files on the loop, and so labels at once. */
    public static Adapter open(FrameworkSettings settings, Executor loop) {
        return open(settings, loop, Lookups.INLINE, NOBODY);
    }

    private static Adapter open(FrameworkSettings settings, Executor loop, Lookups lookups, Observer observer) {
        return switch (settings.name()) {
            case SPARK -> new SparkAdapter(settings, loop, lookups, observer);
            case HADOOP -> new HadoopAdapter(settings, loop, lookups, observer);
        };
    }
}
