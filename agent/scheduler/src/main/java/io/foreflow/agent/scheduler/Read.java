package io.foreflow.agent.scheduler;

import io.foreflow.common.model.Block;
import io.foreflow.common.model.Steering;
import io.foreflow.common.plan.StandingPlans;
import org.jspecify.annotations.Nullable;

/** One stream that wants a disk, or has it. */
final class Read {
    static final long UNANNOUNCED = -1;

    enum Stage {
        REQUESTED,
        WAITING,
        RUNNING,
        /** It waits for its block to be read into the cache. */
        STAGING,
        /** Released, and served from the cache. */
        CACHED
    }

    final Fetch fetch;
    final LocalOutput output;
    final long sizeBytes;
    final boolean large;
    long sequence = UNANNOUNCED;
    /** It had been announced when it was requested. */
    boolean predicted;

    long requestedNanos;
    long sentBytes;
    /** The request for several blocks that it is being read into the cache for. */
    Bundles.@Nullable Bundle bundle;
    /** Its request is one of the {@link MultiDiskAdmission}. */
    boolean walks;
    /** It has waited for one of the {@link Runs}. If that failed, it now goes alone. */
    boolean joinedRun;

    // What Guide has decided.
    long rank;
    Steering.Basis basis = Steering.Basis.DEFAULT;
    int label = Steering.HASHED;
    int priority;
    long capBytesPerSecond;
    /** Its shuffle is getting too far ahead of its slowest disk, so it waits a while even at an idle one. */
    boolean braked;

    // What DiskGate knows and has decided.
    Stage stage = Stage.REQUESTED;
    long remainingBytes;
    long readyNanos;

    /** When it became ready, or last made progress. */
    long activeNanos;
    /** It has waited so long that it goes before everything else. */
    boolean overdue;
    /** It had gone without payload for too long when last looked at. */
    boolean silent;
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

    /** It reads into the cache, so it reports no progress and takes no steering. */
    boolean isStaging() {
        return fetch instanceof Stager.Staging
                || fetch instanceof SmallReads.Range
                || fetch instanceof Bundles.Part
                || fetch instanceof Runs.Run;
    }

    long tier() {
        return basis == Steering.Basis.DEFAULT ? 0 : rank >>> StandingPlans.TIER_SHIFT;
    }

    Block block() {
        return fetch.block();
    }
}
