package io.foreflow.agent.tables;

import io.foreflow.agent.frameworks.Recent;
import io.foreflow.common.model.Shuffle;
import io.foreflow.hook.protocol.BlockCall;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;

/**
 * Gives each of HDFS's clients its application's delay. A client's name is random, so its application is known only from the
 * last block that a task's log had announced. Clients on other hosts stay unknown, and are not delayed.
 */
final class Clients {
    private static final int CLIENTS_MAX = 1024;

    /** By the hash of the client's name, which may be long. */
    private final Recent<Integer, Long> applications = new Recent<>(CLIENTS_MAX);

    private final LongFunction<Optional<String>> readerOf;
    private final LongUnaryOperator delayNanosOf;

    /**
     * @param readerOf takes a block's length
     * @param delayNanosOf takes an application's key
     */
    Clients(LongFunction<Optional<String>> readerOf, LongUnaryOperator delayNanosOf) {
        this.readerOf = readerOf;
        this.delayNanosOf = delayNanosOf;
    }

    void opened(BlockCall call) {
        readerOf.apply(call.fileBytes)
                .ifPresent(reader -> applications.put(call.client.hashCode(), Shuffle.keyOfApplication(reader)));
    }

    long delayNanos(BlockCall call) {
        Long application = applications.get(call.client.hashCode());
        return application == null ? 0 : delayNanosOf.applyAsLong(application);
    }
}
