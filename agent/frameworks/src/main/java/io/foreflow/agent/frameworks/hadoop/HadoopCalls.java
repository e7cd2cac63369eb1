package io.foreflow.agent.frameworks.hadoop;

import io.foreflow.agent.frameworks.Calls;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.Shuffle;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** Reads the requests that a ShuffleHandler has accepted. A call is a request's path and query. */
final class HadoopCalls implements Calls {
    private final HadoopAdapter adapter;
    private int hooks;

    HadoopCalls(HadoopAdapter adapter) {
        this.adapter = adapter;
    }

    /** If not, no request will show that a block has been sent, so reading it ahead would only fill the cache. */
    boolean isHooked() {
        return hooks > 0;
    }

    @Override
    public void hooked(boolean begun) {
        hooks += begun ? 1 : -1;
    }

    @Override
    public boolean reachOnlyServices() {
        return true;
    }

    @Override
    public boolean namesOutputs(byte[] call) {
        return true;
    }

    /** Every one of Hadoop's calls opens a stream. */
    @Override
    public void accepted(byte[] call) {}

    /** Only a NodeManager has a ShuffleHandler, so a job's hook is not believed at all. */
    @Override
    public Optional<Opening> opening(byte[] call, OptionalInt owner) {
        return Optional.ofNullable(
                        owner.isPresent()
                                ? null
                                : Query.ofTarget(new String(call, StandardCharsets.ISO_8859_1), adapter.frameworks))
                .map(query -> new Reply(adapter, query));
    }

    private record Reply(HadoopAdapter adapter, Query query) implements Opening {
        /** A request does not say how many partitions there are, so this stands for all shuffles of its maps. */
        @Override
        public Shuffle shuffle() {
            return query.maps().get(0).shuffle(0);
        }

        /** A job's outputs on a host are all deleted together. */
        @Override
        public String writer() {
            return "";
        }

        @Override
        public int blocks() {
            return query.maps().size();
        }

        @Override
        public void resolve(Consumer<List<Block>> then) {
            adapter.resolve(query, then);
        }

        @Override
        public void recall(Consumer<List<Block>> then) {
            adapter.find(query, then);
        }
    }
}
