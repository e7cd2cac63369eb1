package io.foreflow.agent.scheduler;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A request for several blocks, such as Hadoop's. Once its first block is released, the server sends the rest unasked. */
final class Bundle {
    /** How far it has come. */
    enum Stage {
        /** It waits for memory, or for a place on each of its disks. */
        WAITING,
        /** Each of its blocks is being read into the cache, through its own disk's gate. */
        LOADING,
        /** Its first block goes on as any fetch would. */
        ADMITTED
    }

    final List<Read> reads;
    final long sizeBytes;
    Stage stage = Stage.WAITING;

    private Bundle(List<Read> reads) {
        this.reads = reads;
        this.sizeBytes = reads.stream().mapToLong(read -> read.sizeBytes).sum();
    }

    /** Binds a fetch and its followers together. */
    static Bundle ledBy(Read first) {
        List<Read> reads = new ArrayList<>(List.of(first));
        first.fetch.followers().stream()
                .map(follower -> follower.read)
                .filter(Objects::nonNull)
                .forEach(reads::add);
        Bundle bundle = new Bundle(reads);
        reads.forEach(read -> read.bundle = bundle);
        return bundle;
    }

    Read first() {
        return reads.get(0);
    }

    boolean needs(int disk) {
        return reads.stream().anyMatch(read -> read.output.disk == disk && read.stage != Read.Stage.ENDED);
    }

    boolean hasEnded() {
        return reads.stream().allMatch(read -> read.stage == Read.Stage.ENDED);
    }

    boolean spansDisks() {
        return reads.stream().anyMatch(read -> read.output.disk != first().output.disk);
    }
}
