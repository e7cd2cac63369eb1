package io.foreflow.agent.scheduler.cache;

import io.foreflow.agent.scheduler.inventory.LocalOutput;
import java.util.BitSet;

/** What the {@link BlockCache} knows of one file's blocks, by partition. Only it and its {@link Drops} change this. */
public final class Blocks {
    /** Those that take memory. */
    final BitSet held = new BitSet(0);
    /** Of the held ones, those whose load has not ended. */
    final BitSet loading = new BitSet(0);
    /** Those that nobody is expected to ask for any more. */
    final BitSet done = new BitSet(0);
    /** Those that a fetch has had, since the shuffle was last begun. */
    final BitSet sent = new BitSet(0);
    /** Those that have been served, and may still lie in the operating system's cache. */
    final BitSet undropped = new BitSet(0);

    /** Those that a reducer is thought to have read from the file. They are neither read again nor dropped. */
    final BitSet left = new BitSet(0);

    /** The same for reducers that had not been seen. It no longer counts once they have been. */
    final BitSet leftEarly = new BitSet(0);

    long refreshedNanos;

    static Blocks of(LocalOutput output) {
        if (output.blocks == null) {
            output.blocks = new Blocks();
        }
        return output.blocks;
    }

    static void forgetIfUnbooked(LocalOutput output) {
        if (!output.shuffle.hasBook && output.blocks != null && output.blocks.held.isEmpty()) {
            output.blocks = null;
        }
    }

    static boolean isLeft(LocalOutput output, int partition) {
        Blocks blocks = output.blocks;
        return blocks != null
                && (blocks.left.get(partition)
                        || (blocks.leftEarly.get(partition) && !output.shuffle.seen.get(partition)));
    }
}
