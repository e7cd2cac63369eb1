package io.foreflow.lab.harness.storm.load;

import com.google.protobuf.ByteString;
import io.foreflow.protocol.feed.ExcerptCipher;
import io.foreflow.wire.Excerpt;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Lets the played agents of one thread hash, decrypt and parse an excerpt once between them. Real hosts each do that at the
 * same time, and not one after another. Every agent still checks its own stamp.
 */
final class SharedCipher extends ExcerptCipher {
    private ByteBuffer last = ByteBuffer.allocate(0);
    private byte[] digest = new byte[0];
    private @Nullable Excerpt excerpt;

    SharedCipher(ByteString key) {
        super(key);
    }

    @Override
    public byte[] digest(ByteString encrypted) {
        ByteBuffer bytes = encrypted.asReadOnlyByteBuffer();
        if (!bytes.equals(last)) {
            last = bytes;
            digest = super.digest(encrypted);
            excerpt = null;
        }
        return digest;
    }

    @Override
    public Excerpt decrypt(ByteString encrypted) {
        digest(encrypted);
        excerpt = excerpt == null ? super.decrypt(encrypted) : excerpt;
        return excerpt;
    }
}
