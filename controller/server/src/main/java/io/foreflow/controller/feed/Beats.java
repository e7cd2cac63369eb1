package io.foreflow.controller.feed;

import com.google.protobuf.ByteString;
import io.foreflow.protocol.feed.ExcerptCipher;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Sends one shard's frames. A beat encodes and encrypts at most three excerpts, and each receiver adds only its stamp. One that
 * has nothing new to hear gets no frame.
 */
public final class Beats {
    /** On average. Otherwise thousands of agents that join one after another would cost a whole snapshot in every beat. */
    private static final int SNAPSHOT_BYTES_PER_BEAT = 64 << 10;

    /** An excerpt as all its receivers get it. */
    @SuppressWarnings("ArrayRecordComponent")
    record Shared(Subscriber.Sent sent, ByteString encrypted, byte[] digest, boolean shortened) {}

    private final Feed feed;
    private final long term;
    private final LongSupplier sequences;
    private final ExcerptCipher cipher;
    private long position;
    private long beatNanos;
    private long shortenedNanos;
    private int beatsWithoutSnapshot;

    /** {@code sequences} gives the sequence of a new epoch at each call. */
    public Beats(Feed feed, long term, LongSupplier sequences) {
        this.feed = feed;
        this.term = term;
        this.sequences = sequences;
        this.cipher = new ExcerptCipher(feed.key());
    }

    /** The leases that it renews are shorter by {@code lateNanos}. */
    public void beat(List<Subscriber> subscribers, long lateNanos, long nowNanos) {
        beatNanos = nowNanos;
        shortenedNanos = lateNanos;
        // First, so that the excerpts have a position which covers every acknowledgement.
        subscribers.forEach(Subscriber::takeAcknowledgements);
        long end = feed.endOfBeat(position);
        send(subscribers, Subscriber.Need.LATEST, position, end);
        send(subscribers, Subscriber.Need.NOTHING, 0, 0);
        if (beatsWithoutSnapshot > 0) {
            beatsWithoutSnapshot--;
        } else {
            beatsWithoutSnapshot = send(subscribers, Subscriber.Need.SNAPSHOT, 0, end) / SNAPSHOT_BYTES_PER_BEAT;
        }
        position = end;
    }

    /** Returns the size of the excerpt, or 0 if nobody needed it. */
    private int send(List<Subscriber> subscribers, Subscriber.Need need, long start, long end) {
        Shared shared = null;
        for (Subscriber subscriber : subscribers) {
            if (subscriber.need() == need && (start < end || subscriber.isOwedAStamp())) {
                shared = shared == null ? encode(start, end) : shared;
                subscriber.send(shared);
            }
        }
        return shared == null ? 0 : shared.encrypted().size();
    }

    private Shared encode(long start, long end) {
        long sequence = sequences.getAsLong();
        ByteString encrypted = cipher.encrypt(feed.excerpt(start, end)
                .setTerm(term)
                .setSequence(sequence)
                .setShortenedNanos(shortenedNanos)
                .build());
        return new Shared(
                new Subscriber.Sent(sequence, beatNanos), encrypted, cipher.digest(encrypted), shortenedNanos > 0);
    }
}
