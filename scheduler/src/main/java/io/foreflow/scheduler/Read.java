package io.foreflow.scheduler;

import io.foreflow.core.model.Block;
import io.foreflow.core.model.Steering;

/** One stream that wants a disk, or has it. */
final class Read {
    static final long UNANNOUNCED = -1;

    enum Stage {
        REQUESTED,
        WAITING,
        RUNNING
    }

    final Fetch fetch;
    final LocalOutput output;
    final long sizeBytes;
    final boolean large;
    long sequence = UNANNOUNCED;

    // What Guide has decided.
    long rank;
    Steering.Basis basis = Steering.Basis.DEFAULT;
    int label = Steering.HASHED;
    int priority;
    long capBytesPerSecond;

    // What DiskGate knows and has decided.
    Stage stage = Stage.REQUESTED;
    long remainingBytes;
    /** When it became ready, was released or last made progress. */
    long activeNanos;
    /** It has waited so long that it goes before everything else. */
    boolean overdue;
    /** Its own rank, or that of a read that it stands in the way of. */
    long effectiveRank;

    int effectivePriority;
    boolean held;
    /** Capped, so that a more urgent stream has the disk. */
    boolean yielding;
    /** What the caller was last told. */
    Steering steering = Steering.DEFAULT;

    // Where Rehasher last looked.
    long markNanos;
    long markRemainingBytes;

    Read(Fetch fetch, LocalOutput output, long sizeBytes, boolean large) {
        this.fetch = fetch;
        this.output = output;
        this.sizeBytes = sizeBytes;
        this.large = large;
        this.remainingBytes = sizeBytes;
    }

    Block block() {
        return fetch.block();
    }
}
