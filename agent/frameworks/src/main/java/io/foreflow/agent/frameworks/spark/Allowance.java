package io.foreflow.agent.frameworks.spark;

/** Heap that is taken and given back, so that what clients send cannot exhaust it. The event loop owns it. */
final class Allowance {
    private final Allowance whole;
    private final long limitBytes;
    private long takenBytes;

    Allowance(long limitBytes) {
        this.whole = this;
        this.limitBytes = limitBytes;
    }

    private Allowance(Allowance whole, long limitBytes) {
        this.whole = whole;
        this.limitBytes = limitBytes;
    }

    /** One connection's share, which also counts against this. */
    Allowance part(long partLimitBytes) {
        return new Allowance(this, partLimitBytes);
    }

    /** Takes all of them or none. */
    boolean take(long bytes) {
        if (takenBytes + bytes > limitBytes || whole.takenBytes + bytes > whole.limitBytes) {
            return false;
        }
        give(-bytes);
        return true;
    }

    void give(long bytes) {
        takenBytes -= bytes;
        if (whole != this) {
            whole.takenBytes -= bytes;
        }
    }

    void giveAll() {
        give(takenBytes);
    }

    long takenBytes() {
        return takenBytes;
    }
}
