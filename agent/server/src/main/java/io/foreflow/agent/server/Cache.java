package io.foreflow.agent.server;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** Where reading ahead puts its bytes. The shuffle server still sends every one of them. Called on the event loop. */
interface Cache {
    /** Completes on any thread, never exceptionally, with whether the whole range was read. */
    CompletableFuture<Boolean> read(Path file, long offset, long lengthBytes);

    void drop(Path file, long offset, long lengthBytes);
}
