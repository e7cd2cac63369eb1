package io.foreflow.agent.frameworks;

import org.jspecify.annotations.Nullable;

/** Heap that is taken and given back, so that what others send cannot exhaust it. The event loop owns it. */
public final class Allowance {
    private final @Nullable Allowance whole;
    private final long limitBytes;
    private long takenBytes;

    public Allowance(long limitBytes) {
        this(null, limitBytes);
    }

    private Allowance(@Nullable Allowance whole, long limitBytes) {
        this.whole = whole;
        this.limitBytes = limitBytes;
    }

    /** A share, which also counts against this. */
    public Allowance part(long partLimitBytes) {
        return new Allowance(this, partLimitBytes);
    }

    /** Takes all of them or none. */
    public boolean take(long bytes) {
        if (takenBytes + bytes > limitBytes || (whole != null && !whole.take(bytes))) {
            return false;
        }
        takenBytes += bytes;
        return true;
    }

    public void give(long bytes) {
        takenBytes -= bytes;
        if (whole != null) {
            whole.give(bytes);
        }
    }

    public void giveAll() {
        give(takenBytes);
    }

    public long takenBytes() {
        return takenBytes;
    }
}
