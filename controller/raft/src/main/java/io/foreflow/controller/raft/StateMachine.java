package io.foreflow.controller.raft;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * What the log replicates. It starts empty. All calls come from one thread, which serves nothing else, and an exception
 * from any of them stops the replica.
 */
public interface StateMachine {
    /** The state at one moment, written out on another thread while entries go on being applied. */
    @FunctionalInterface
    interface Snapshot {
        void writeTo(OutputStream out) throws IOException;
    }

    /** Takes each committed entry once, in order. It may keep the array, but not change it. */
    void apply(byte[] entry);

    /** Must be quick, because applying waits for it. Only one snapshot is being written at any time. */
    Snapshot snapshot();

    /** Replaces the whole state with what a {@link Snapshot} wrote, here or on another replica. */
    void restore(InputStream in) throws IOException;

    /** This replica leads, and has applied every entry that was ever committed. No term is led twice. */
    void startLeading(long term);

    /** Follows each {@link #startLeading}, when this replica learns that it was deposed or has lost its quorum. */
    void stopLeading();
}
