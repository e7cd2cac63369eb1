package io.foreflow.agent.frameworks.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BoundsTest {
    private final Shares shares = new Shares(200_000, application -> {});

    @Test
    void tenLargeApplicationsLeaveRoomForASmallOneAndAllStayBounded() {
        assertThat(takeAll(0)).isEqualTo(150_000);
        IntStream.range(1, 10).forEach(this::takeAll);
        assertThat(takeAll(10)).isGreaterThan(700);

        IntStream.range(11, 1000).forEach(this::takeAll);
        assertThat(shares.free()).isEqualTo(-25_000);
    }

    @Test
    void temporaryFilesAreBoundedForTheWholeHost() {
        TaskFiles oneOfMany = new TaskFiles(32);

        assertThat(IntStream.range(0, 32_768)
                        .filter(file -> oneOfMany.outputBegun(Path.of("/" + file)))
                        .count())
                .isEqualTo(4096);
    }

    @Test
    void shufflesAreBoundedThoughEachHasOneOutput() {
        Quota quota = new Quota();
        IntStream.range(0, 49_152).forEach(shuffle -> quota.countIn("app", shuffle, 1));
        assertThat(quota.hasRoom("app")).isFalse();
        assertThat(quota.hasRoom("other")).isTrue();

        quota.countIn("app", 0, -1);
        assertThat(quota.hasRoom("app")).isTrue();
    }

    private long takeAll(int application) {
        return IntStream.range(0, 200_000)
                .takeWhile(count -> shares.tryTake("app" + application))
                .count();
    }
}
