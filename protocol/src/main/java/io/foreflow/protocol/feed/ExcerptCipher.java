package io.foreflow.protocol.feed;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.foreflow.wire.Excerpt;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Keeps the feed from relays and from the network, as TLS does all else. Every receiver of a term has the key, so it proves
 * nothing: that is for a {@link Seal}. An encrypted excerpt begins with its epoch's sequence, which no other of the term has, and
 * which is the upper half of the counter. One thread owns it.
 */
public class ExcerptCipher {
    private final SecretKeySpec key;
    private final Cipher cipher;
    private final MessageDigest sha;

    public ExcerptCipher(ByteString key) {
        this.key = new SecretKeySpec(key.toByteArray(), "AES");
        try {
            cipher = Cipher.getInstance("AES/CTR/NoPadding");
            sha = MessageDigest.getInstance("SHA-256");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    public ByteString encrypt(Excerpt excerpt) {
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES + excerpt.getSerializedSize());
        bytes.putLong(excerpt.getSequence()).put(applyKeyStream(excerpt.getSequence(), excerpt.toByteArray()));
        return UnsafeByteOperations.unsafeWrap(bytes.array());
    }

    /** Only for what a seal has vouched for. */
    public Excerpt decrypt(ByteString encrypted) {
        long sequence = encrypted.asReadOnlyByteBuffer().getLong();
        try {
            return Excerpt.parseFrom(
                    applyKeyStream(sequence, encrypted.substring(Long.BYTES).toByteArray()));
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    public byte[] digest(ByteString encrypted) {
        return sha.digest(encrypted.toByteArray());
    }

    private byte[] applyKeyStream(long sequence, byte[] bytes) {
        byte[] counter = ByteBuffer.allocate(2 * Long.BYTES).putLong(sequence).array();
        try {
            cipher.init(Cipher.ENCRYPT_MODE, key, new IvParameterSpec(counter));
            return cipher.doFinal(bytes);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
