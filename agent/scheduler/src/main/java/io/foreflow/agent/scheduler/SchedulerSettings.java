package io.foreflow.agent.scheduler;

import io.foreflow.common.settings.Setting;
import io.foreflow.common.settings.Size;
import java.util.Optional;

/** How one host schedules. The defaults are the product; {@link #local} and {@link #localAdaptive} are baselines. */
public record SchedulerSettings(
        @Setting("The most shuffle data that this agent may hold. Follows the host's spare memory if absent.")
        Optional<Size> memory,

        @Setting(value = "A fetch of this size or more is announced and placed.", byDefault = "1MB", min = 1)
        Size largeFetch,

        @Setting(value = "Concurrent reads of one disk. Learnt from measured throughput if absent.", min = 1)
        Optional<Integer> streamsPerDisk,

        @Setting(
                value = "Whether to follow the controller's word on single transfers, and on which blocks to read when."
                        + " If not, only its standing plan is followed.",
                byDefault = "true")
        boolean assignments,

        @Setting(value = "Which large fetches the controller hears of.", byDefault = "predictions")
        Announce announce,

        @Setting(value = "What the host does while no controller guides it.", byDefault = "adaptive")
        Alone alone,

        @Setting(value = "Whether to read blocks ahead of their fetches.", byDefault = "true")
        boolean readAhead,

        @Setting(
                value = "For comparison: reads this far on from each miss instead, as an operating system would.",
                min = 1)
        Optional<Size> fixedReadAhead) {

    /** Which large fetches the controller hears of. */
    public enum Announce {
        NOTHING,
        /** Each when its request arrives, and nothing earlier. */
        ARRIVALS,
        PREDICTIONS
    }

    /** What the host does while no controller guides it. Routing is hashed either way. */
    public enum Alone {
        /** Serves each disk's fetches as they come. */
        PLAIN,
        /** Serves the smallest shuffle that it sees first. */
        ADAPTIVE,
        /** For comparison: the same, and gives slow fetches a new hash. Only the emulated fabric can. */
        REHASHING
    }

    private static final Size USUAL_MEMORY = new Size(1_000_000_000);
    private static final Size LARGE_FETCH = new Size(1_000_000);
    private static final int FIXED_READS_IN_MEMORY = 256;

    public static SchedulerSettings foreflow(Size memory) {
        return new SchedulerSettings(
                Optional.of(memory),
                LARGE_FETCH,
                Optional.empty(),
                true,
                Announce.PREDICTIONS,
                Alone.ADAPTIVE,
                true,
                Optional.empty());
    }

    /** A first-come gate that is told the disks' knee. */
    public static SchedulerSettings local(Size memory, int knee) {
        return gate(memory, knee, Alone.PLAIN, Optional.empty());
    }

    /** {@link #local} with the fixed read-ahead that did best on small blocks: a 256th of the memory. */
    public static SchedulerSettings localReadAhead(Size memory, int knee) {
        return gate(memory, knee, Alone.PLAIN, Optional.of(divide(memory, FIXED_READS_IN_MEMORY)));
    }

    /** The best that a host can do with no controller, told the disks' knee. */
    public static SchedulerSettings localAdaptive(Size memory, int knee) {
        return gate(memory, knee, Alone.REHASHING, Optional.empty());
    }

    /** {@link #localAdaptive} in the lab, where a host's forwarder does the rehashing. */
    public static SchedulerSettings localSmallestFirst(Size memory, int knee) {
        return gate(memory, knee, Alone.ADAPTIVE, Optional.empty());
    }

    private static SchedulerSettings gate(Size memory, int knee, Alone alone, Optional<Size> fixedReadAhead) {
        return new SchedulerSettings(
                Optional.of(memory),
                LARGE_FETCH,
                Optional.of(knee),
                true,
                Announce.NOTHING,
                alone,
                false,
                fixedReadAhead);
    }

    /** For a cache that is emulated, and so has no host whose spare memory it could follow. */
    public Size memoryOrUsual() {
        return memory.orElse(USUAL_MEMORY);
    }

    public SchedulerSettings withReadAhead(boolean other) {
        return new SchedulerSettings(
                memory, largeFetch, streamsPerDisk, assignments, announce, alone, other, fixedReadAhead);
    }

    /** With every byte count divided by {@code scale}. */
    public SchedulerSettings scaledDown(double scale) {
        return new SchedulerSettings(
                Optional.of(divide(memoryOrUsual(), scale)),
                divide(largeFetch, scale),
                streamsPerDisk,
                assignments,
                announce,
                alone,
                readAhead,
                fixedReadAhead.map(length -> divide(length, scale)));
    }

    private static Size divide(Size size, double scale) {
        return new Size(Math.max(1, (long) (size.bytes() / scale)));
    }
}
