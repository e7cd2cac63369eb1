package io.foreflow.agent.frameworks.files;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** The {@link Shares} of the memory for map outputs. The loop charges it, and threads that read indexes ask it first. */
public final class Quota {
    /** About 150 MB in the whole agent. */
    private static final long OUTPUTS_MAX = 200_000;

    /** Each takes as much as two outputs. */
    private static final long SHUFFLES_MAX = 65_536;

    /** 64 MB. */
    private static final long OFFSETS_MAX = 8_000_000;

    /** An output may keep this part of the offsets that its application has left, so precision falls little by little. */
    private static final int OUTPUT_SHARE_DIVISOR = 256;

    /** An executor with twelve disks lists about 4 kB. */
    private static final long TEXT_BYTES_MAX = 48_000_000;

    private static final int KEPT_MIN = 16;

    private final LimitsReached limits = new LimitsReached(System::nanoTime);
    private final Shares outputs;
    private final Shares offsets;
    private final Shares shuffles = new Shares(SHUFFLES_MAX, application -> {});

    /** The loop's. */
    private final Long2IntOpenHashMap outputsByShuffle = new Long2IntOpenHashMap();

    private final Shares text = new Shares(TEXT_BYTES_MAX, application -> limits.add(application, Limit.LOG_TEXT));

    public Quota() {
        this(OUTPUTS_MAX, OFFSETS_MAX);
    }

    public Quota(long outputsMax, long offsetsMax) {
        outputs = new Shares(outputsMax, application -> limits.add(application, Limit.MAP_OUTPUTS));
        offsets = new Shares(offsetsMax, application -> {});
    }

    public LimitsReached limits() {
        return limits;
    }

    /** Changes what is kept of the application's logs and registrations. A refusal leaves nothing charged. Safe from any thread. */
    public boolean keepText(String application, int beforeBytes, int nowBytes) {
        text.give(application, beforeBytes);
        boolean fits = nowBytes == 0 || text.tryTake(application, nowBytes);
        if (!fits) {
            text.ranShort(application);
        }
        return fits;
    }

    /** Whether the application may have another output. */
    boolean hasRoom(String application) {
        boolean fits = outputs.leftFor(application) > 0 && hasRoomForShuffle(application);
        if (!fits) {
            outputs.ranShort(application);
        }
        return fits;
    }

    /** Whether an output that has one of its files may have the other. Only then is its shuffle counted. */
    boolean hasRoomForShuffle(String application) {
        return shuffles.leftFor(application) > 0;
    }

    public Offsets.Room roomFor(String application) {
        return new Offsets.Room(offsetsFor(application), () -> limits.add(application, Limit.PARTITIONS));
    }

    /** How many offsets the application's next output may keep. */
    int offsetsFor(String application) {
        long share = offsets.leftFor(application) / OUTPUT_SHARE_DIVISOR;
        return (int) Math.max(KEPT_MIN, Math.min(Offsets.PARTITIONS_MAX, share));
    }

    /** A shuffle has one whole output more, or one fewer. */
    void countIn(String application, long shuffle, int sign) {
        int before = outputsByShuffle.addTo(shuffle, sign);
        shuffles.give(application, Integer.signum(before) - Integer.signum(before + sign));
        outputsByShuffle.remove(shuffle, 0);
    }

    /** Negative counts give room back. */
    void charge(String application, int moreOutputs, int moreOffsets) {
        outputs.give(application, -moreOutputs);
        offsets.give(application, -moreOffsets);
    }
}
