package io.foreflow.agent.frameworks.files;

import java.util.HashMap;
import java.util.Map;

/**
 * Shares the memory for map outputs among applications. One may hold three times what is still free, so it takes at most
 * three quarters, and there is room left for the next. The loop charges it, and threads that read indexes ask it first.
 */
public final class Quota {
    /** About 150 MB in the whole agent. */
    private static final long OUTPUTS_MAX = 200_000;

    /** 64 MB. */
    private static final long OFFSETS_MAX = 8_000_000;

    private static final int HELD_PER_FREE = 3;

    /** An output may keep this part of the offsets that its application has left, so precision falls little by little. */
    private static final int OUTPUT_SHARE_DIVISOR = 256;

    private static final int KEPT_MIN = 16;

    private static final class Usage {
        long outputs;
        long offsets;
    }

    private final LimitsReached limits = new LimitsReached(System::nanoTime);
    private final long outputsMax;
    private final long offsetsMax;
    private final Usage total = new Usage();
    private final Map<String, Usage> applications = new HashMap<>();

    public Quota() {
        this(OUTPUTS_MAX, OFFSETS_MAX);
    }

    public Quota(long outputsMax, long offsetsMax) {
        this.outputsMax = outputsMax;
        this.offsetsMax = offsetsMax;
    }

    public LimitsReached limits() {
        return limits;
    }

    /** Whether the application may have another output. */
    synchronized boolean hasRoom(String application) {
        Usage usage = applications.get(application);
        if (left(usage == null ? 0 : usage.outputs, outputsMax - total.outputs) > 0) {
            return true;
        }
        limits.add(application, Limit.MAP_OUTPUTS);
        return false;
    }

    public Offsets.Room roomFor(String application) {
        return new Offsets.Room(offsetsFor(application), () -> limits.add(application, Limit.PARTITIONS));
    }

    /** How many offsets the application's next output may keep. */
    synchronized int offsetsFor(String application) {
        Usage usage = applications.get(application);
        long share = left(usage == null ? 0 : usage.offsets, offsetsMax - total.offsets) / OUTPUT_SHARE_DIVISOR;
        return (int) Math.max(KEPT_MIN, Math.min(Offsets.PARTITIONS_MAX, share));
    }

    /** Negative counts give room back. */
    synchronized void charge(String application, int outputs, int offsets) {
        Usage usage = applications.computeIfAbsent(application, name -> new Usage());
        usage.outputs += outputs;
        usage.offsets += offsets;
        total.outputs += outputs;
        total.offsets += offsets;
        if (usage.outputs == 0) {
            applications.remove(application);
        }
    }

    /** How much more one application may take. */
    static long left(long held, long free) {
        return (HELD_PER_FREE * free - held) / (HELD_PER_FREE + 1);
    }
}
