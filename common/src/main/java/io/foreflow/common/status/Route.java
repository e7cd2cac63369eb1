package io.foreflow.common.status;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What one path answers, given the query's parameters. */
record Route(boolean changesState, Function<Map<String, String>, CompletableFuture<Reply>> handler) {}
