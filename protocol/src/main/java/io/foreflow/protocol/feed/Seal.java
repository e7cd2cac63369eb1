package io.foreflow.protocol.feed;

import com.google.protobuf.ByteString;
import io.foreflow.wire.ToController;
import io.foreflow.wire.ToControllerOrBuilder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Vouches for what one session sends beside TLS, so that a relay can neither make up a frame or a nonce, nor put a frame together
 * from two. A sealed stamp or nonce is its three numbers, big-endian, and then the first half of an HMAC-SHA-256. A stamp's covers
 * its excerpt's digest and the numbers, and a nonce's the numbers alone, so neither passes for the other.
 */
public final class Seal {
    public static final int SEALED_BYTES = 32;

    private static final int NUMBERS_BYTES = 16;
    private static final int KEY_BYTES = 16;
    private static final byte[] NO_EXCERPT = {};
    private static final String ALGORITHM = "HmacSHA256";
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final SecureRandom KEYS = new SecureRandom();

    /** A leader seals for thousands of sessions in turn, and setting a key costs less than the cache misses of a MAC for each. */
    private static final ThreadLocal<Mac> MACS = new ThreadLocal<>();

    private final SecretKeySpec key;

    public Seal(ByteString key) {
        this.key = new SecretKeySpec(key.toByteArray(), ALGORITHM);
    }

    /** For a seal, or for an {@link ExcerptCipher}. */
    public static ByteString newKey() {
        byte[] key = new byte[KEY_BYTES];
        KEYS.nextBytes(key);
        return ByteString.copyFrom(key);
    }

    public byte[] seal(Stamp stamp, byte[] excerptDigest) {
        return seal(stamp.nonce(), stamp.messages(), stamp.acknowledged(), excerptDigest);
    }

    /** Empty unless this key sealed it, for this excerpt. */
    public Optional<Stamp> verify(ByteString sealed, byte[] excerptDigest) {
        return numbersOf(sealed.toByteArray(), excerptDigest)
                .map(numbers -> new Stamp(numbers.getLong(), numbers.getInt(), numbers.getInt()));
    }

    public ByteString sealNonce(ToControllerOrBuilder nonce) {
        return ByteString.copyFrom(
                seal(nonce.getIndex(), (int) nonce.getNonce(), (int) nonce.getLeasedNonces(), NO_EXCERPT));
    }

    /** The message that was sealed, if this session's key sealed it. */
    public Optional<ToController> verifyNonce(byte[] sealed, long session) {
        return numbersOf(sealed, NO_EXCERPT).map(numbers -> ToController.newBuilder()
                .setSession(session)
                .setIndex(numbers.getLong())
                .setNonce(Integer.toUnsignedLong(numbers.getInt()))
                .setLeasedNonces(Integer.toUnsignedLong(numbers.getInt()))
                .build());
    }

    private Optional<ByteBuffer> numbersOf(byte[] sealed, byte[] excerptDigest) {
        ByteBuffer numbers = ByteBuffer.wrap(sealed);
        boolean isSound = sealed.length == SEALED_BYTES
                && MessageDigest.isEqual(
                        seal(numbers.getLong(), numbers.getInt(), numbers.getInt(), excerptDigest), sealed);
        return isSound ? Optional.of(numbers.rewind()) : Optional.empty();
    }

    private byte[] seal(long first, int second, int third, byte[] excerptDigest) {
        byte[] sealed = new byte[SEALED_BYTES];
        LONGS.set(sealed, 0, first);
        LONGS.set(sealed, Long.BYTES, (long) second << Integer.SIZE | Integer.toUnsignedLong(third));
        Mac mac = keyedMac();
        mac.update(excerptDigest);
        mac.update(sealed, 0, NUMBERS_BYTES);
        System.arraycopy(mac.doFinal(), 0, sealed, NUMBERS_BYTES, SEALED_BYTES - NUMBERS_BYTES);
        return sealed;
    }

    private Mac keyedMac() {
        try {
            Mac mac = MACS.get();
            if (mac == null) {
                mac = Mac.getInstance(ALGORITHM);
                MACS.set(mac);
            }
            mac.init(key);
            return mac;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
