package io.foreflow.hook.gate;

/** A request that waits. Identity is equality. */
final class Held {
    /** About what one takes, with the server's decoded request, its block's place in a file, and its entries in queues. */
    static final int HEAP_BYTES = 224;

    final Stream stream;
    final int chunk;
    final boolean inLine;
    final Object request;
    final long sinceNanos;

    Held(Stream stream, int chunk, boolean inLine, Object request, long sinceNanos) {
        this.stream = stream;
        this.chunk = chunk;
        this.inLine = inLine;
        this.request = request;
        this.sinceNanos = sinceNanos;
    }
}
