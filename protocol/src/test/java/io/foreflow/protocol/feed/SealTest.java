package io.foreflow.protocol.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.foreflow.wire.ToController;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

class SealTest {
    private static final ToController NONCE = ToController.newBuilder()
            .setSession(9)
            .setIndex(1L << 40)
            .setNonce(3_000_000_000L)
            .setLeasedNonces(7)
            .build();

    private final Seal seal = new Seal(Seal.newKey());
    private final ByteString sealedNonce = seal.sealNonce(NONCE);

    @Test
    void aStampEndsInHalfOfTheStandardHmac() throws GeneralSecurityException {
        ByteString key = Seal.newKey();
        byte[] digest = new ExcerptCipher(key).digest(ByteString.EMPTY);
        byte[] stamp = new Seal(key).seal(new Stamp(1, -2, -3), digest);

        Mac standard = Mac.getInstance("HmacSHA256");
        standard.init(new SecretKeySpec(key.toByteArray(), "HmacSHA256"));
        standard.update(digest);
        ByteBuffer expected = ByteBuffer.allocate(32).putLong(1).putInt(-2).putInt(-3);
        standard.update(expected.array(), 0, 16);
        assertThat(stamp).isEqualTo(expected.put(standard.doFinal(), 0, 16).array());
    }

    @Test
    void aNonceComesOutAsItWentInButOnlyUnderItsOwnKey() {
        assertThat(new Seal(Seal.newKey()).verifyNonce(sealedNonce.toByteArray(), 9))
                .isEmpty();
        assertThat(seal.verifyNonce(sealedNonce.toByteArray(), 9)).contains(NONCE);
    }

    @Test
    void aNonceThatIsChangedOrCutAnywhereIsRefused() {
        for (int at = 0; at < Seal.SEALED_BYTES; at++) {
            byte[] changed = sealedNonce.toByteArray();
            changed[at] ^= 1;

            assertThat(seal.verifyNonce(changed, 9)).isEmpty();
            assertThat(seal.verifyNonce(Arrays.copyOf(changed, at), 9)).isEmpty();
        }
    }

    @Test
    void nothingPassesIfItIsSentBackWhereItCameFrom() {
        byte[] digest = new ExcerptCipher(Seal.newKey()).digest(ByteString.EMPTY);

        assertThat(seal.verify(sealedNonce, digest)).isEmpty();
        assertThat(seal.verifyNonce(seal.seal(new Stamp(1, 2, 3), digest), 9)).isEmpty();
    }
}
