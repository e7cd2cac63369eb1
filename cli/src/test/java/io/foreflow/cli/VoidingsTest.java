package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.DurableFile;
import io.foreflow.common.authority.Authority;
import io.foreflow.common.authority.Signer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VoidingsTest {
    private static final Instant NOON = Instant.parse("2027-01-01T12:00:00Z");

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {-3600, 0, 3600})
    void tokensAndVoidingsOfOneDirectoryKeepTheirOrderWithNoLeaderAtHand(int stepSeconds) {
        Voidings voidings = new Voidings(directory);
        long earlierToken = voidings.lastKnownAt(NOON);
        long voiding = voidings.hear(voidings.nextAt(NOON.plusSeconds(stepSeconds)));
        long laterToken = voidings.lastKnownAt(NOON);

        assertThat(earlierToken).isLessThan(voiding);
        assertThat(laterToken).isEqualTo(voiding).isLessThan(voidings.nextAt(NOON));
    }

    @ParameterizedTest
    @ValueSource(strings = {"token.pem", "agent/token.pem"})
    void aVoidingEndsTheDirectorysOwnTokenThoughItsMakersClockWasAhead(String file) throws IOException {
        Signer signer = Authority.in(directory).signer();
        String token = signer.token(NOON, Duration.ofDays(1), NOON.getEpochSecond(), List.of(signer.authority()));
        DurableFile.write(directory.resolve(file), token);

        assertThat(new Voidings(directory).nextAt(NOON.minusSeconds(3600))).isGreaterThan(NOON.getEpochSecond());
    }
}
