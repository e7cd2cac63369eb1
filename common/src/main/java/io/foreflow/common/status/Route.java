package io.foreflow.common.status;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * What one path answers, given the query's parameters and the body.
 *
 * @param mayBeSlow its answer has no time limit
 * @param bodyMaxBytes from an operator. Anyone else may send {@link #BODY_MAX_BYTES}
 */
record Route(
        boolean changesState,
        boolean mayBeSlow,
        int bodyMaxBytes,
        BiFunction<Map<String, String>, Upload, CompletableFuture<Reply>> handler) {
    static final int BODY_MAX_BYTES = 1 << 16;

    Route(boolean changesState, boolean mayBeSlow, Function<Map<String, String>, CompletableFuture<Reply>> handler) {
        this(changesState, mayBeSlow, BODY_MAX_BYTES, (query, body) -> handler.apply(query));
    }
}
