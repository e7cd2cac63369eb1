package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenRevocationsTest {
    private static final Instant NOON = Instant.parse("2027-01-01T12:00:00Z");

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {-3600, 0, 3600})
    void tokensAndRevocationsOfOneDirectoryKeepTheirOrderWithNoLeaderAtHand(int stepSeconds) {
        TokenRevocations tokenRevocations = new TokenRevocations(directory);
        long earlierToken = tokenRevocations.lastKnownAt(NOON);
        long tokenRevocation = tokenRevocations.hear(tokenRevocations.nextAt(NOON.plusSeconds(stepSeconds)));
        long laterToken = tokenRevocations.lastKnownAt(NOON);

        assertThat(earlierToken).isLessThan(tokenRevocation);
        assertThat(laterToken).isEqualTo(tokenRevocation).isLessThan(tokenRevocations.nextAt(NOON));
    }
}
