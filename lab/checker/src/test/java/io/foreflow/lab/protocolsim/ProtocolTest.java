package io.foreflow.lab.protocolsim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.lab.checker.Checker;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs seeds. {@code -Dseed=N -Dseeds=COUNT} chooses others, and a failed seed's history goes to target/seed-N. */
class ProtocolTest {
    private static final long FIRST_SEED = Long.getLong("seed", 0);

    private final Tally total = new Tally();

    @Test
    void thePromisesHoldUnderRandomFaults() {
        runSeeds(Long.getLong("seeds", 100));
    }

    @Tag("long")
    @Test
    void forTenThousandSeeds() {
        runSeeds(10_000);

        assertThat(List.of(
                        total.restores,
                        total.lies,
                        total.topologyChanges,
                        total.startsRefused,
                        total.epochsRefused,
                        total.steeredPackets,
                        total.ruledPackets))
                .doesNotContain(0L);
    }

    @Test
    void aSeedAlwaysTellsTheSameStory() {
        World first = new World(FIRST_SEED);
        World second = new World(FIRST_SEED);

        first.run();
        second.run();

        assertThat(second.chronicle.lines()).isEqualTo(first.chronicle.lines());
        assertThat(second.tally.steps).isEqualTo(first.tally.steps);
    }

    @Test
    void theIndependentCheckerAgrees(@TempDir Path histories) {
        for (long seed = FIRST_SEED; seed < FIRST_SEED + Long.getLong("checked", 10); seed++) {
            World world = new World(seed);
            world.run();
            world.chronicle.writeTo(histories.resolve("seed-" + seed));

            assertThat(Checker.judge(histories.resolve("seed-" + seed)).violations())
                    .as("seed %d", seed)
                    .isEmpty();
        }
    }

    private void runSeeds(long count) {
        // MicroRaft logs what its handlers throw, and carries on.
        PrintStream standardError = System.err;
        ByteArrayOutputStream log = new ByteArrayOutputStream();
        System.setErr(new PrintStream(log, true, UTF_8));
        try {
            List<String> failures = LongStream.range(FIRST_SEED, FIRST_SEED + count)
                    .parallel()
                    .mapToObj(this::failureOf)
                    .flatMap(Optional::stream)
                    .toList();
            System.out.println(count + " seeds from " + FIRST_SEED + ": " + total);
            assertThat(failures).isEmpty();
            assertThat(log.toString(UTF_8)).doesNotContain(" ERROR ");
            assertThat(total.acknowledged).isPositive();
        } finally {
            System.setErr(standardError);
        }
    }

    private Optional<String> failureOf(long seed) {
        World world = new World(seed);
        try {
            world.run();
            total.add(world.tally);
            return Optional.empty();
        } catch (RuntimeException | AssertionError failure) {
            failure.printStackTrace(System.out);
            world.chronicle.writeTo(Path.of("target", "seed-" + seed));
            return Optional.of(
                    "-Dseed=" + seed + " -Dseeds=1 fails at " + world.time.now() / Timeline.MS + " ms: " + failure);
        }
    }
}
