package io.foreflow.agent.measure;

import io.foreflow.agent.measure.Observation.Summary;

/** What a host or a shuffle shows, from the weakest case for Foreflow to the strongest. */
public enum Finding {
    IN_MEMORY("do not adopt Foreflow for this work. Its shuffles are served from memory."),
    NO_WAIT("do not adopt Foreflow for these disks. Fetches hardly wait for them."),
    NO_SEEKS("do not adopt Foreflow for these disks. They are not slowed by seeks."),
    OTHERS_READ("none yet. Most of the fetched bytes came from memory, and the disks were also reading between"
            + " fetches, so their reads may be other work's. Observe a larger job, or a quieter host."),
    SHORT_READS("try active mode, and compare the same job's time. These devices are faster than a hard disk, but their"
            + " reads are short and slow, as when an array's disks seek or a volume is at its limit of operations."),
    SLOW_DISKS("try active mode, and compare the same job's time. While fetches wait, these disks give less than a"
            + " hard disk that does not seek.");

    /** Reads of under this share of the fetched bytes may take long behind writes, but are not the shuffle's. */
    private static final double STRAY_READS_SHARE = 0.01;
    /** About what a hard disk gives when it never seeks, which is all that Foreflow can get from one. */
    private static final long SEQUENTIAL_BYTES_PER_SECOND = 120_000_000;

    /** An array or a cloud volume that gives more than that may still seek, if its reads are shorter and slower than these. */
    private static final long SHORT_READ_BYTES = 250_000;

    private static final double SLOW_READ_S = 0.004;

    public final String advice;

    Finding(String advice) {
        this.advice = advice;
    }

    public static Finding of(Summary seen) {
        double readShare = (double) seen.readBytes() / (double) seen.fetchedBytes();
        if (readShare < STRAY_READS_SHARE || seen.foundCached()) {
            return IN_MEMORY;
        } else if (!seen.waitedNotably()) {
            return NO_WAIT;
        } else if (seen.diskBytesPerSecond() >= SEQUENTIAL_BYTES_PER_SECOND) {
            return seen.bytesPerRead() < SHORT_READ_BYTES && seen.secondsPerRead() > SLOW_READ_S
                    ? SHORT_READS
                    : NO_SEEKS;
        }
        return readShare < 0.5 && 2 * seen.quietReadingShare() >= seen.readingShare() ? OTHERS_READ : SLOW_DISKS;
    }
}
