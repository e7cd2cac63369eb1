package io.foreflow.lab.simulator.flow;

import org.jspecify.annotations.Nullable;

/**
 * One stream of bytes from a disk, through up to four links. Its rate is the least of what they offer it, and its
 * {@link SimulatedDisk} keeps its progress.
 */
public final class Flow {
    /** Told from within the physics, so only {@link #finished} may open, change or close flows. */
    public interface Listener {
        void finished();

        /** The flow has begun, or ceased, to be limited by a link. */
        default void heldBackChanged() {}

        /** Payload has begun, or ceased, to move. */
        default void movingChanged(boolean moving) {}
    }

    final SimulatedDisk disk;
    final Listener listener;
    private final double sizeBytes;
    double remainingBytes;
    /** The disk's time that is still owed for opening the stream. No payload moves until it is paid. */
    double seekSeconds;
    /** Its share of the disk, in bytes a second: payload, or the equivalent while it seeks. */
    double diskRate;
    /** The most that the disk and the cap would allow it if no link were in the way. */
    double sourceOffer;

    double linkOffer;
    double cap = Double.POSITIVE_INFINITY;
    private double shapedCap = Double.POSITIVE_INFINITY;
    private double supply = Double.POSITIVE_INFINITY;
    int priority;
    int diskPriority;
    boolean heldBack;
    private double rate;

    private @Nullable ZoneShare nicOut;
    private @Nullable ZoneShare uplink;
    private @Nullable ZoneShare downlink;
    private @Nullable ZoneShare nicIn;

    Flow(SimulatedDisk disk, long sizeBytes, double seekSeconds, Listener listener) {
        this.disk = disk;
        this.sizeBytes = (double) sizeBytes;
        this.remainingBytes = (double) sizeBytes;
        this.seekSeconds = seekSeconds;
        this.listener = listener;
    }

    public Listener listener() {
        return listener;
    }

    public SimulatedDisk disk() {
        return disk;
    }

    public boolean isRouted() {
        return uplink != null;
    }

    public boolean isHeldBack() {
        return heldBack;
    }

    public long sentBytes() {
        return (long) Math.min(sizeBytes, sizeBytes - remainingBytes + rate * disk.secondsSinceAdvance());
    }

    /** Lower priorities go first on links. A cap of 0 is none. */
    public void shape(int linkPriority, long capBytesPerSecond) {
        shapedCap = capBytesPerSecond == 0 ? Double.POSITIVE_INFINITY : (double) capBytesPerSecond;
        reshape(linkPriority);
    }

    /** Keeps it from ending before a flow that brings its bytes would, at that disk's present rate. Null lifts the limit. */
    public void keepBehind(@Nullable Flow source) {
        supply = source == null ? Double.POSITIVE_INFINITY : remainingBytes / source.disk.secondsLeft(source);
        reshape(priority);
    }

    private void reshape(int linkPriority) {
        double newCap = least(shapedCap, supply);
        if (priority != linkPriority || cap != newCap) {
            priority = linkPriority;
            cap = newCap;
            disk.unsettle();
        }
    }

    /** Lower goes first among its disk's streams, as a scheduler that sets every rate itself could arrange. */
    public void rankAtDisk(int rank) {
        if (diskPriority != rank) {
            diskPriority = rank;
            disk.unsettle();
        }
    }

    /** Ends it early, without telling the listener. */
    public void abort() {
        disk.close(this);
    }

    void enterNics(ZoneShare out, ZoneShare in) {
        nicOut = swap(nicOut, out);
        nicIn = swap(nicIn, in);
    }

    void enterFabric(ZoneShare up, ZoneShare down) {
        uplink = swap(uplink, up);
        downlink = swap(downlink, down);
        disk.unsettle();
    }

    void leaveLinks() {
        nicOut = swap(nicOut, null);
        uplink = swap(uplink, null);
        downlink = swap(downlink, null);
        nicIn = swap(nicIn, null);
        rate = 0;
    }

    private @Nullable ZoneShare swap(@Nullable ZoneShare from, @Nullable ZoneShare to) {
        if (from != null) {
            from.leave(this, rate);
        }
        if (to != null) {
            to.join(this, rate);
        }
        return to;
    }

    double rate() {
        return rate;
    }

    void flowAt(double newRate) {
        if (heldBack != (linkOffer <= newRate && linkOffer < cap)) {
            heldBack = !heldBack;
            listener.heldBackChanged();
        }
        double change = newRate - rate;
        if (change == 0) {
            return;
        }
        if (rate == 0 || newRate == 0) {
            listener.movingChanged(newRate > 0);
        }
        rate = newRate;
        if (nicOut != null && nicIn != null) {
            nicOut.addLoad(change);
            nicIn.addLoad(change);
        }
        if (uplink != null && downlink != null) {
            uplink.addLoad(change);
            downlink.addLoad(change);
        }
    }

    /** The least that its links offer it, leaving one out. */
    double offerOfLanesBut(@Nullable ZoneShare ignored) {
        return least(
                least(offerOf(nicOut, ignored), offerOf(nicIn, ignored)),
                least(offerOf(uplink, ignored), offerOf(downlink, ignored)));
    }

    private double offerOf(@Nullable ZoneShare link, @Nullable ZoneShare ignored) {
        return link == null || link == ignored ? Double.POSITIVE_INFINITY : link.offer(priority);
    }

    /** {@link Math#min} pays for NaN and negative zero, which rates never are. */
    static double least(double a, double b) {
        return a < b ? a : b;
    }
}
