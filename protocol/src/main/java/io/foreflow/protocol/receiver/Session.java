package io.foreflow.protocol.receiver;

import com.google.protobuf.ByteString;
import io.foreflow.protocol.feed.ExcerptCipher;
import io.foreflow.protocol.feed.Seal;
import io.foreflow.protocol.feed.Stamp;
import io.foreflow.wire.Excerpt;
import io.foreflow.wire.FeedFrame;
import io.foreflow.wire.ToControllerOrBuilder;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A receiver's end of one session with one leader. */
final class Session {
    /** A frame that the leader sealed for this session. */
    record Authentic(Stamp stamp, Excerpt excerpt) {}

    final long id;
    final int controller;
    final long claimedTerm;
    final Lease lease;

    long sent;
    long received;

    boolean resumed;

    /** It has had the feed's items below this. */
    long position;

    /** Of the last frame that showed a gap in the feed, or 0 if a later one has not. */
    long gapSequence;

    /** How many probes the leader has answered since its last new frame came. */
    int answersWithoutFrame;

    private @Nullable Seal seal;
    private @Nullable ExcerptCipher cipher;

    Session(long id, int controller, long claimedTerm, Lease lease) {
        this.id = id;
        this.controller = controller;
        this.claimedTerm = claimedTerm;
        this.lease = lease;
    }

    void use(Seal ofStamps, ExcerptCipher ofExcerpts) {
        seal = ofStamps;
        cipher = ofExcerpts;
    }

    /** Only once it has its keys. */
    ByteString sealNonce(ToControllerOrBuilder nonce) {
        return Objects.requireNonNull(seal).sealNonce(nonce);
    }

    Optional<Authentic> verify(FeedFrame frame) {
        ExcerptCipher excerpts = cipher;
        if (seal == null || excerpts == null) {
            return Optional.empty();
        }
        return seal.verify(frame.getStamp(), excerpts.digest(frame.getExcerpt()))
                .map(stamp -> new Authentic(stamp, excerpts.decrypt(frame.getExcerpt())));
    }
}
