package io.foreflow.hook.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.hook.protocol.BlockCall;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentFootersTest {
    private static final long FILE_BYTES = 30_000_000;
    private static final long SECOND = 1_000_000_000;

    private final RecentFooters footers = new RecentFooters();
    private long nowNanos = -SECOND;

    @Test
    void theAgentHearsOfAFooterOnceInFiveSeconds() {
        assertThat(tells("a", FILE_BYTES - 8, FILE_BYTES)).isTrue();
        assertThat(tells("a", FILE_BYTES - 5000, FILE_BYTES)).isFalse();
        assertThat(tells("b", FILE_BYTES - 8, FILE_BYTES)).isTrue();

        nowNanos += 5 * SECOND;
        assertThat(tells("a", FILE_BYTES - 8, FILE_BYTES)).isTrue();
    }

    @Test
    void theAgentHearsOfTheRestOfALongFooter() {
        tells("a", FILE_BYTES - 8, FILE_BYTES);

        assertThat(tells("a", FILE_BYTES - 100_000, FILE_BYTES)).isTrue();
    }

    @Test
    void theAgentHearsOfAShortReadOnlyJustAfterItsBlocksFooter() {
        assertThat(tells("a", 4, 65_540)).isFalse();

        tells("a", FILE_BYTES - 8, FILE_BYTES);
        assertThat(tells("a", 4, 65_540)).isTrue();
        assertThat(tells("b", 4, 65_540)).isFalse();

        nowNanos += 5 * SECOND;
        assertThat(tells("a", 4, 65_540)).isFalse();
        assertThat(tells("a", 4, 200_000)).isTrue();
    }

    @Test
    void theAgentHearsOfOnlySixteenLookupsAfterAFooter() {
        tells("a", FILE_BYTES - 8, FILE_BYTES);

        assertThat(IntStream.range(0, 1000).filter(i -> tells("a", 1000L * i, 1000L * i + 65_536)))
                .hasSize(16);
    }

    private boolean tells(String file, long start, long end) {
        BlockCall call = new BlockCall(file, file + ".meta", BlockCall.UNRESOLVED, FILE_BYTES, start, end, "client");
        return footers.isWorthTelling(call, Long.MAX_VALUE, nowNanos);
    }
}
