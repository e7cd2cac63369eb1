package io.foreflow.lab.replay;

import java.nio.ByteBuffer;

/** Where a reducer gets its blocks. */
@FunctionalInterface
interface BlockSource {
    /** Told once, on any thread. */
    interface Receiver {
        /** The bytes are valid only during the call. */
        void received(ByteBuffer block);

        /** Every retry failed too. */
        void failed();
    }

    void fetch(int host, String application, String blockId, long sizeBytes, Receiver receiver);
}
