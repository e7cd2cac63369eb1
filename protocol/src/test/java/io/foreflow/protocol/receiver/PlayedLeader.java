package io.foreflow.protocol.receiver;

import com.google.protobuf.ByteString;
import io.foreflow.protocol.feed.ExcerptCipher;
import io.foreflow.protocol.feed.Seal;
import io.foreflow.protocol.feed.Stamp;
import io.foreflow.wire.Excerpt;
import io.foreflow.wire.FeedFrame;
import io.foreflow.wire.FromController;
import io.foreflow.wire.Keys;

/** The keys and the frames of a leader that a test plays by hand. */
final class PlayedLeader {
    static final Keys KEYS = Keys.newBuilder()
            .setStamps(Seal.newKey())
            .setExcerpts(Seal.newKey())
            .build();

    private PlayedLeader() {}

    /** With no items. */
    static FromController frame(long term, long sequence, Stamp stamp) {
        ExcerptCipher cipher = new ExcerptCipher(KEYS.getExcerpts());
        ByteString excerpt = cipher.encrypt(
                Excerpt.newBuilder().setTerm(term).setSequence(sequence).build());
        byte[] sealed = new Seal(KEYS.getStamps()).seal(stamp, cipher.digest(excerpt));
        return FromController.newBuilder()
                .setFrame(FeedFrame.newBuilder().setExcerpt(excerpt).setStamp(ByteString.copyFrom(sealed)))
                .build();
    }
}
