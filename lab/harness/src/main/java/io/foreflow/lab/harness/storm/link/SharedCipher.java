package io.foreflow.lab.harness.storm.link;

import com.google.protobuf.ByteString;
import io.foreflow.protocol.feed.ExcerptCipher;
import io.foreflow.wire.Excerpt;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets the played agents of one rack hash an excerpt once between them, and those of a process decrypt and parse it about once.
 * Real hosts each do that at the same time, and not one after another. Every agent still checks its own stamp.
 */
final class SharedCipher extends ExcerptCipher {
    private record Parsed(ByteString encrypted, Excerpt excerpt) {}

    /**
     * Until the parser of plans is compiled, threads that run it together fight over its counters, and each takes fifty times as long.
     * That is most of a lease, so excerpts that may hold a plan take turns.
     */
    private static final int IN_TURN_BYTES = 8 << 10;

    /** The racks of one shard get the same excerpt. */
    private static final AtomicReferenceArray<@Nullable Parsed> RECENT = new AtomicReferenceArray<>(1 << Byte.SIZE);

    private ByteString last = ByteString.EMPTY;
    private byte[] digest = new byte[0];
    private @Nullable Excerpt excerpt;

    /** Gives all its callers the same cipher for a term. */
    static Function<ByteString, ExcerptCipher> factory() {
        Map<ByteString, ExcerptCipher> byKey = new HashMap<>();
        return key -> byKey.computeIfAbsent(key, SharedCipher::new);
    }

    private SharedCipher(ByteString key) {
        super(key);
    }

    @Override
    public byte[] digest(ByteString encrypted) {
        if (!encrypted.equals(last)) {
            digest = super.digest(encrypted);
            excerpt = null;
        }
        // The next caller most likely brings this very object, which compares at once.
        last = encrypted;
        return digest;
    }

    @Override
    public Excerpt decrypt(ByteString encrypted) {
        digest(encrypted);
        if (excerpt == null) {
            excerpt = encrypted.size() < IN_TURN_BYTES ? parseUnlessRecent(encrypted) : parseInTurn(encrypted);
        }
        return excerpt;
    }

    private Excerpt parseInTurn(ByteString encrypted) {
        synchronized (RECENT) {
            return parseUnlessRecent(encrypted);
        }
    }

    private Excerpt parseUnlessRecent(ByteString encrypted) {
        int place = Byte.toUnsignedInt(digest[0]);
        Parsed parsed = RECENT.get(place);
        if (parsed == null || !parsed.encrypted().equals(encrypted)) {
            parsed = new Parsed(encrypted, super.decrypt(encrypted));
            RECENT.set(place, parsed);
        }
        return parsed.excerpt();
    }
}
