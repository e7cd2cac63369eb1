package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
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
}
