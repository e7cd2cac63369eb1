package io.foreflow.controller.feed;

import com.google.protobuf.ByteString;
import io.foreflow.protocol.Protocol;
import io.foreflow.protocol.feed.Seal;
import io.foreflow.protocol.feed.Stamp;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** What one session is owed by the next beat: a renewal, acknowledgements, and its part of the feed. Its shard owns it. */
public final class Subscriber {
    /** More than a receiver sends within one lease. */
    private static final int REMEMBERED_NONCES = 16;

    /** Frames answer nonces, so their ages come in steps of a renewal. This is just under the step at which leases stop lasting. */
    private static final long LAG_NANOS = Protocol.LEASE_NANOS - 3 * Protocol.RENEWAL_NANOS / 2;

    /** When the frame with this sequence left. */
    record Sent(long sequence, long nanos) {}

    /** Where its frames go. */
    public interface Outlet {
        void feed(ByteString excerpt, byte[] stamp);
    }

    /** Which of a beat's excerpts it gets. */
    enum Need {
        /** As a switch has, and an agent until its session is resumed. */
        NOTHING,
        SNAPSHOT,
        LATEST
    }

    private final Outlet outlet;
    private final ByteString key = Seal.newKey();
    private final Seal seal = new Seal(key);

    /** For each of the latest nonces, the first round whose quorum was asked after it had arrived. */
    private final long[] rounds = new long[REMEMBERED_NONCES];

    /** For each of them too, the last frame before it. */
    private final @Nullable Sent[] frames = new Sent[REMEMBERED_NONCES];

    private final AtomicInteger acknowledged = new AtomicInteger();

    private Need need = Need.NOTHING;
    private @Nullable Sent lastFrame;
    private long lastNonce;
    private long confirmedNonce;
    private long messages;
    private long snapshotSequence;
    private int stampedAcknowledged;
    private boolean owed;

    public Subscriber(Outlet outlet) {
        this.outlet = outlet;
    }

    /** Of its stamps' seal. */
    public ByteString key() {
        return key;
    }

    public Seal seal() {
        return seal;
    }

    /** A receiver that has no lease gets a frame even if nothing is renewed, so that it can tell a slow leader from a bad relay. */
    public void asked(long round, boolean leased) {
        rounds[(int) (++lastNonce % REMEMBERED_NONCES)] = round;
        frames[(int) (lastNonce % REMEMBERED_NONCES)] = lastFrame;
        owed |= !leased;
    }

    /** Whether a receiver that holds this sequence lacks a frame that left long ago. No disk and no ledger can cause that. */
    public boolean lags(long heldSequence, long nowNanos) {
        return Arrays.stream(frames)
                .anyMatch(frame ->
                        frame != null && frame.sequence() > heldSequence && nowNanos - frame.nanos() > LAG_NANOS);
    }

    public long lastNonce() {
        return lastNonce;
    }

    /** Returns whether a quorum's answer to this round renews the lease. */
    public boolean confirm(long round) {
        for (long nonce = lastNonce; nonce > Math.max(confirmedNonce, lastNonce - REMEMBERED_NONCES); nonce--) {
            if (rounds[(int) (nonce % REMEMBERED_NONCES)] <= round) {
                confirmedNonce = nonce;
                owed = true;
                return true;
            }
        }
        return false;
    }

    /** Returns the index of a message that is about to be sent in the session. The first must hold the keys. */
    public long nextMessage() {
        return messages++;
    }

    public boolean hasKeys() {
        return messages > 0;
    }

    /** One more of its reports is committed. Safe from any thread. */
    public void acknowledge() {
        acknowledged.incrementAndGet();
    }

    public void beginFeed() {
        need = Need.SNAPSHOT;
    }

    /** The frame with this sequence showed the receiver a gap. A snapshot that left after it has closed that already. */
    public void sawGap(long sequence) {
        if (need == Need.LATEST && sequence > snapshotSequence) {
            need = Need.SNAPSHOT;
        }
    }

    Need need() {
        return need;
    }

    void takeAcknowledgements() {
        int now = acknowledged.get();
        owed |= now != stampedAcknowledged;
        stampedAcknowledged = now;
    }

    boolean isOwedAStamp() {
        return hasKeys() && owed;
    }

    void send(Beats.Shared excerpt) {
        // A later beat may give the rest of the lease.
        owed = excerpt.shortened();
        if (need == Need.SNAPSHOT) {
            need = Need.LATEST;
            snapshotSequence = excerpt.sent().sequence();
        }
        lastFrame = excerpt.sent();
        Stamp stamp = new Stamp(confirmedNonce, (int) messages, stampedAcknowledged);
        outlet.feed(excerpt.encrypted(), seal.seal(stamp, excerpt.digest()));
    }
}
