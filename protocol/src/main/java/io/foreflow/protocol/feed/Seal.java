package io.foreflow.protocol.feed;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Binds one session's stamps to the excerpts that they come with, so that a relay can neither make up a frame nor put one
 * together from two. A sealed stamp is its three numbers, big-endian, and then the first half of an HMAC-SHA-256 over the
 * excerpt's digest and those numbers. One thread owns it.
 */
public final class Seal {
    public static final int SEALED_BYTES = 32;

    private static final int NUMBERS_BYTES = 16;
    private static final int KEY_BYTES = 16;
    private static final String ALGORITHM = "HmacSHA256";
    private static final SecureRandom KEYS = new SecureRandom();

    private final Mac mac;

    public Seal(ByteString key) {
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(key.toByteArray(), ALGORITHM));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** For a seal, or for an {@link ExcerptCipher}. */
    public static ByteString newKey() {
        byte[] key = new byte[KEY_BYTES];
        KEYS.nextBytes(key);
        return ByteString.copyFrom(key);
    }

    public byte[] seal(Stamp stamp, byte[] excerptDigest) {
        byte[] sealed = new byte[SEALED_BYTES];
        ByteBuffer.wrap(sealed).putLong(stamp.nonce()).putInt(stamp.messages()).putInt(stamp.acknowledged());
        mac.update(excerptDigest);
        mac.update(sealed, 0, NUMBERS_BYTES);
        System.arraycopy(mac.doFinal(), 0, sealed, NUMBERS_BYTES, SEALED_BYTES - NUMBERS_BYTES);
        return sealed;
    }

    /** Empty unless this key sealed it, for this excerpt. */
    public Optional<Stamp> verify(ByteString sealed, byte[] excerptDigest) {
        if (sealed.size() != SEALED_BYTES) {
            return Optional.empty();
        }
        ByteBuffer offered = ByteBuffer.wrap(sealed.toByteArray());
        Stamp stamp = new Stamp(offered.getLong(), offered.getInt(), offered.getInt());
        return MessageDigest.isEqual(seal(stamp, excerptDigest), offered.array())
                ? Optional.of(stamp)
                : Optional.empty();
    }
}
