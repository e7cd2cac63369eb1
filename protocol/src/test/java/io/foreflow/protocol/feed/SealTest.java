package io.foreflow.protocol.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.foreflow.wire.ToController;
import java.util.Arrays;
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
    void noMessagePassesIfItIsSentBackWhereItCameFrom() {
        byte[] digest = new ExcerptCipher(Seal.newKey()).digest(ByteString.EMPTY);

        assertThat(seal.verify(sealedNonce, digest)).isEmpty();
        assertThat(seal.verifyNonce(seal.seal(new Stamp(1, 2, 3), digest), 9)).isEmpty();
    }
}
